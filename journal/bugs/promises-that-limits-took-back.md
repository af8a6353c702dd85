# Promises that a documented limit took back

The documents were compared with what they promised at `90fe847`. These are open, and their tests are expected to fail. Most are the price of avoiding something worse.

| What happens | Why it is open | Test |
|---|---|---|
| A stream is called lost though only one node of three is retired. | The [fix for a silent loss](retiring-a-disk-that-is-needed.md) caused it. A member that crashed cannot show that its disk is current, so going on may lose events. Saying "waiting" would be as untrue, since nothing is left to wait for, and would bar `stream recover`. | `OperatorIssues` |
| A stream at factor 1 waits for a dead sync node. | The [fix for a lost move](owner-aborts-without-asking.md) caused it. It now needs a [reboot](restart-beside-a-dead-peer.md). | `FrozenStreamIssues` |
| Appends wait for the registry behind a conditional deletion. | Only the registry knows whether the deletion was made. An append that is taken meanwhile could be [deleted after it was acknowledged](deletion-takes-later-appends.md). The fact would have to move from the record into the stream's log. | `FrozenStreamIssues` |
| A conditional retry ends "unknown" after its event was freed. | It [used to be told of a conflict](winner-is-told-conflict.md). To recognise it, a node would have to keep the id of every deleted append for ever, and so never free their space. | `RetentionIssues` |
| Expired events keep their space while the clocks have no agreement. | The [fix for one wrong clock](one-wrong-clock.md) caused it. Three votes may come from two machines, and two clocks that differ cannot tell which is right. | `RetentionIssues` |
| What an age has hidden shows again after a boot with a slow clock and no agreement. | See [below](#a-boot-with-a-slow-clock). | `RetentionIssues` |
| A peer that returns while the registry is down does not count. | The others stopped counting it so that they need not wait for it after a crash, and only the registry remembers that. | `FrozenStreamIssues` |
| A node that is cut off honours a revoked token. | It cannot tell that from an outage of the registry, which it must serve through. | None |

No fix was attempted for the rows that give their own reason.

Two changes of wording were not weaker. A full disk still stops its node with the data intact, and the table of guarantees says so again; a node now only tries not to get there.
A tail that is ended to make room for another caller's is ended with an error, which P7 allows, and that is what keeps one caller from locking others out.

## A boot with a slow clock

**Tried, and taken out.** A node that has had no agreement refused any page whose first event had expired by the latest clock that it had heard. The expired event then no longer showed.
But the node cannot tell its own slow clock from another's fast one, so one fast clock made streams of young events unreadable for as long as it stayed wrong. That froze the streams of
`AgreedTimeTest.aWrongClockInTheRegistryLosesNoEvent` and `norDoesItOnceTheRightClocksHaveFallenSilent`, which require that a wrong clock costs no event. Hiding by the latest clock would be worse.

Not tried: keeping on disk the last time that was agreed, as a lower bound for the next boot. It would narrow the bug, but not close it, since a peer may have hidden more while this node was down.
