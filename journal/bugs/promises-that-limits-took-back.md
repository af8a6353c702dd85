# Promises that a documented limit took back

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

The documents were compared with what they promised at `90fe847`. These are open, and their tests are expected to fail. Most are the price of avoiding something worse.

| What happens | Why it is open | Test |
|---|---|---|
| A stream at factor 1 waits for a dead sync node. | The [fix for a lost move](owner-aborts-without-asking.md) caused it. It now needs a [reboot of its witnesses too](rebooted-owner-waits-for-a-dead-target.md). | `FrozenStreamIssues` |
| Appends wait for the registry behind a conditional deletion. | Only the registry knows whether the deletion was made. An append that is taken meanwhile could be [deleted after it was acknowledged](deletion-takes-later-appends.md). The fact would have to move from the record into the stream's log. See [below](#appends-behind-a-change-of-retention). | `FrozenStreamIssues` |
| A conditional retry ends "unknown" after its event was freed. | It [used to be told of a conflict](winner-is-told-conflict.md). See [below](#a-retry-of-a-freed-event). | `RetentionIssues` |
| Expired events keep their space while a clock is slow and there is no agreement. | See [below](#space-under-a-slow-clock). [Ages](../ages.md) have since fixed it. | `ManyWrongClocksTest` |
| A peer that returns while the registry is down does not count. | The others stopped counting it so that they need not wait for it after a crash, and only the registry remembers that. | `FrozenStreamIssues` |
| A node that is cut off honours a revoked token. | It [now asks its peers](cut-off-node-honours-a-revoked-token.md). If they are cut off too, it cannot tell that from an outage of the registry, which it must serve through. | `cut-off-node-honours-a-revoked-token` |

No fix was attempted for the rows that give their own reason.

Two changes of wording were not weaker. A full disk no longer stops its node, which keeps its data and refuses appends until there is room.
A tail that is ended to make room for another caller's is ended with an error, which P7 allows, and that is what keeps one caller from locking others out.

## Appends behind a change of retention

A conditional deletion of the events takes nothing that comes later, so it seemed to need no hold. An attempt let its proposer take appends once it had asked the registry. The case in `FrozenStreamIssues` then passed.
But with the registry's answer lost, the simulator read `first, second`, and later only `second`. The deletion had expected the stream to end after `first`, so it took effect when its condition no longer held. The attempt was undone.

Refusing reads from the first such append on would be right, but only moves the wait from writers to readers. While the registry decides, one of the two must wait, since the stream's nodes see the same whether or not it made the change.
Deciding in the stream's log was not built. The decision would have to outlast any epoch that the registry has made meanwhile, and gRPC metadata must change in the same step as its limits.

## A peer that returns without the registry

A node that has shunned a peer may deal with it again only once its next boot is sure to learn of that. If the peer returns after the third member has died, nobody is left to tell, so no fix is possible for that order of events.
For the other order, the node could tell its witnesses. But then every reboot beside a long-dead peer would have to wait for those witnesses, where today it waits for none. That would trade one freeze for a likelier one, so it was not built.

## A retry of a freed event

**No fix is possible beside the freeing of space.** Take a stream with a count of 1 to which n conditional appends have been made, each with a random id. To give each retry its first answer, and a conflict to any other append at that position,
the cluster must hold about 128 bits for each of the n. A shorter digest would now and then acknowledge an append that was never stored. So the space of a stream with a limit would grow for ever, and whatever bound is chosen, some retry is older than it.
Until the event is freed, which is 240 s at least, the retry gets its first answer. After that "unknown" is the only true one.

## Space under a slow clock

One fast clock [no longer keeps space](slow-clock-after-a-boot.md) from being freed. One slow clock of three still does, by as much as it is behind, until all three have agreed for 240 s.
**If they never have, no fix is possible.** A node and the registry that share one fast clock, beside a node that is right, send the same messages as two right clocks beside a slow one. Freeing by the two would delete unexpired events in the first case.
For a node that boots after such an agreement, the registry could carry the time by which others free, as it carries the time by which they hide. That was not tried, since it would delete events by a time that no clock still tells.
