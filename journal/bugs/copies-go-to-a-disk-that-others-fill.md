# Repair sent copies to a disk that other files had filled

**Found by** the promise check's episode `repair_spares_a_full_disk`.

**How it showed.** Another program had filled a node's disk to 92%. Repair put 23 of 40 streams there, beside a node with an empty disk.

**Cause.** Placement took a disk's size for the node's own files and the free room.

**Fix.** A node that reports its disk as 90% full is used only where no neighbour in its zone has room. It is not shut out, since a tenth of a large disk can be ample, and a wave would then wait for nothing. If every disk is that full, the reports are ignored, so that slow nodes are still told from the others.

**Still open.** An outside test of the fix, by a model, showed that a rebalance gives such a node its share again. `DiskWeights` keeps that within 80% of the room that the node really has, so nothing fills up. Telling it that the node has no room might do, but was not tried. `FilledDiskIssues` shows it.

**Cost.** None. Nodes report this only from cluster version 5, so earlier commands replay as they ran.

**Test.** `NearlyFullDiskTest.suchANodeGetsNoCopiesWhileOthersHaveRoom`, which fails without the fix.
