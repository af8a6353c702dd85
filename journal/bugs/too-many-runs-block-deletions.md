# A node with too many runs and no room to merge them could not free deleted history

**Found by.** A tester who kept a node almost full while it took gigabytes of events.

**How it showed.** With no room to merge, each spill added a run. At 160 runs the node refused large appends as overloaded, deleting 1 GB freed nothing, and the cluster was shown as healthy.

**Cause.** At 160 runs spills wait for a merge. The merge waited for room, and the deletions that would have made the room waited to be spilled.
Also, a rewrite of a table that was abandoned for lack of room was forgotten until the next deletion or scrub.

**Fix.** Once so many runs have had no room for any merge, spills go on, and the node refuses events as on a full disk until it has fewer runs. An abandoned merge or rewrite has the deleted history surveyed again.

**Test.** `AlmostFullTest.deletionsAreSpilledEvenIfThereIsNoRoomToMergeTooManyRuns` and `aRewriteThatRanOutOfRoomIsTriedAgain`.

**Cost.** Such a node says that its disk is full while it may have several hundred MiB free: it needs twice the room of a merge. A rewrite that does not fit is tried again every 30 s.
