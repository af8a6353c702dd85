# Any lost stream kept a node from replacing its disk

**What.** While any stream of the cluster was lost, `--replace-lost-disk` was refused on every node that still had copies to drop. An extended fault run (seed 510301) failed on it.

**Cause.** The fix that [protects the last copy of a lost stream](retiring-a-disk-that-is-needed.md) compared two totals: the node's copies to drop, and the lost streams. It never checked that they were the same streams.

**Fix.** If both totals are above zero, the registry reads the node's list of copies to drop, and counts those whose stream is lost.

**Tests.** In `RetirementTest`, `aLostStreamThatANodeNeverHadDoesNotMakeItsDiskNeeded` and the two after it.

**Cost.** In that case a retirement or a replacement reads one record for each copy to drop, and the registry applies nothing else meanwhile. Half a million copies took 1.5 s.

**Later.** Every retry read them all again. With a million copies that is longer than a node waits for its answer, so a replacement that was refused would have kept the registry from applying anything else.
Remembering the count spared the retries, but the first reading still stopped the registry for about 3 s a million copies.
The registry now stores, for each node, how many of its copies belong to streams of each quorum, and reads none (`DropTable`, `RetirementTest.theCopiesAreCountedWithoutBeingRead`, `RandomHistoriesTest`).
To keep that exact when a stream moves again, its row names the nodes that it has left. That takes one more byte for most rows, and a read for each such node when the record changes.

**The fault run was wrong too.** Its `slightly_old_disk` took every exit for a violation, though a replacement beside a paused peer is rightly refused: the peer looks like one that has crashed and needs the old disk's word.
It now accepts a refusal that gives only that reason (`RefusalTest`), checks that it changed nothing, and requires the start to succeed under a new id once the peer is back.
