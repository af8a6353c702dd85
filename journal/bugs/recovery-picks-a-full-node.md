# A recovery chose a node with a full disk, on every run

**Found by.** A tester of the fixes to the statuses.

**How it showed.** `stream recover --all --from-dir` left 8 of 30 streams lost, with "the node's disk is full", while two other nodes had room. A second run chose the same node.

**Cause.** The node for a copy was chosen by name or by slot, among all that were up.

**Fix.** A node that is shown as full is passed over.

**Test.** `RecoverCommandTest`.

**Cost.** None.
