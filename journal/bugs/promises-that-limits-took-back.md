# Promises that a documented limit took back

The documents were compared with what they promised at `90fe847`. These are open, and their tests are expected to fail. Most are the price of avoiding something worse.

| What happens | Why it is open | Test |
|---|---|---|
| A stream is called lost though only one node of three is retired. | The [fix for a silent loss](retiring-a-disk-that-is-needed.md) caused it. A member that crashed cannot show that its disk is current, so going on may lose events. Saying "waiting" would be as untrue, since nothing is left to wait for, and would bar `stream recover`. | `OperatorIssues` |
| A stream at factor 1 waits for a dead sync node. | The [fix for a lost move](owner-aborts-without-asking.md) caused it. It now needs a [reboot](restart-beside-a-dead-peer.md). | `FrozenStreamIssues` |
| Appends wait for the registry behind a conditional deletion. | Only the registry knows whether the deletion was made. An append that is taken meanwhile could be [deleted after it was acknowledged](deletion-takes-later-appends.md). The fact would have to move from the record into the stream's log. | `FrozenStreamIssues` |
| A conditional retry ends "unknown" after its event was freed. | It [used to be told of a conflict](winner-is-told-conflict.md). To recognise it, a node would have to keep the id of every deleted append for ever, and so never free their space. | `RetentionIssues` |
| Expired events keep their space while the clocks have no agreement. | The [fix for one wrong clock](one-wrong-clock.md) caused it. Three votes may come from two machines, and two clocks that differ cannot tell which is right. | `RetentionIssues` |
| What an age or a count has hidden shows again after a boot with no agreement, while the limit is being lifted, or after a recovery. | Hiding is worked out for each read, and is stored nowhere. Storing it first would put a write to the registry on the path of reads, and would make final what a wrong clock hides. | `RetentionIssues` |
| After a recovery, a retry stores deleted events anew. | Their ids were only on the disks that were lost. | `RetentionIssues` |
| An id from the middle of a bulk append is stored again. | Knowing every id of an import ran nodes out of memory, and the alternative is a read of the disk for each append. | `EventIdsIssues` |
| A peer that returns while the registry is down does not count. | The others stopped counting it so that they need not wait for it after a crash, and only the registry remembers that. | `FrozenStreamIssues` |
| A node that is cut off honours a revoked token. | It cannot tell that from an outage of the registry, which it must serve through. | None |

No fix was attempted for any of these, for the reasons given.

Two changes of wording were not weaker. A full disk still stops its node with the data intact, and the table of guarantees says so again; a node now only tries not to get there.
A tail that is ended to make room for another caller's is ended with an error, which P7 allows, and that is what keeps one caller from locking others out.
