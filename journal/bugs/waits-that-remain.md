# Waits that remain beside dead witnesses, a stopped registry or a cut link (open)

**Found by** a review of the known issues of 70ac8b2b. Each has a test in `FrozenStreamIssues` that is expected to fail.
The same review found three waits that have since been ended or shortened: beside [a full member](full-member-holds-reads.md), for [a hand-back](hand-back-waits-for-a-link.md), and for [a retirement](retirement-waits-for-an-unanswered-peer.md).

## A sole owner whose process restarts waits for witnesses that are down

**Tried, in the model.** The machine's shared memory stands in for the witnesses, as it does for replicated streams. `witnesses.pml` then serves the stream without an acknowledged event (`MACHINE_STANDS_IN`). The first release [had that rule](../starting-without-witnesses.md).

**No safe fix exists while a machine may be put back with its memory.** In one history, the process crashes. In another, the machine is snapshotted at that same moment, acknowledges an append with its witnesses before its next heartbeat, is put back, and then crashes.
The disk, the shared memory and the registry are the same in both, and only the witnesses know the difference. So a node that serves in the first history gives an acknowledged position to another event in the second.
Stopping on later testimony, as the review suggested, would report that fork but not undo it. Telling the registry before each acknowledgement would put it on the path of every append.

## A change of retention holds a stream while the registry is down

**No fix was built.** These designs were weighed.

| design | why not |
|---|---|
| Take appends during a conditional deletion | The registry may have made it, and would then have [deleted an acknowledged event](deletion-takes-later-appends.md). The model's `DOUBT_ON_PROPOSER` shows that loss. |
| A restarted leader serves by its old record | The truncation may have been made and answered, and its events would return. |
| It serves by the record that it proposed | The registry may have refused the change, and the hidden events would then return. |
| It journals the proposal, and serves the pages that are the same either way | This looks safe, but needs a new stored field. A read from the start of the stream would still wait, and so would appends during a deletion. |
| The stream's log decides, and the registry is told afterwards | This would end the wait. But the record, its metadata and its epoch change in one compare-and-set that moves and recoveries compete for, and a recovery takes deletions from the registry. It is a new design for retention. |

As long as the registry decides, a request that was lost and one whose answer was lost look the same to the quorum, and call for different answers.

## A stream at factor 1 does not move while its owner reaches no other node

The stream serves meanwhile, and the wave [names the links](drain-never-ends-beside-a-cut-link.md). One peer in reach [is enough](cut-link-holds-a-move-or-a-member.md). With none, only the registry could carry the copy, and whole streams would then compete with heartbeats and lookups. That was not built.

## A node that returns while the registry is down does not count

[No fix is possible](promises-that-limits-took-back.md#a-peer-that-returns-without-the-registry) if it returns after another member has died. For the other order, **no fix was built.** One more design was weighed: the node that readmits it has all its other peers store that, since its next boot waits for them anyway.
That costs no new wait. But a vouch and a forced retirement each decide from the registry's record alone whose word a crashed node needs, so both would have to learn of the readmission from a peer that may be the dead one. A mistake there loses events, while the wait needs three faults at once and ends with any of them.

## A cluster of one node waits for a slow registry

**No safe fix exists.** The registry is that node's only witness. An append that is acknowledged before the registry has heard of it is on one disk alone, so a copy of that disk from just before would pass for the true one. A registry that is slow cannot be told from one that will never hear.
A lease would fence a second process, but not an old disk. Asking for a vouch after every crash would replace a wait for the registry with a wait for a person.
