# The audit trail did not say who had finalized an upgrade

**Found by** an outside test of the operator's tools, by a model.

**What.** After an upgrade from 0.3.0, the entry of `cluster.finalize` named a direct caller of the registry, though a token had run it through a node.

**Cause.** A node named callers only from cluster version 4 on, which that very command began.

**Fix.** This release serves only versions 4 and 5, so a node names the caller of every change.

**Test.** `RollingUpgradeTest.onceItIsFinalizedThereIsNoWayBack`. The fault needs a cluster at version 3, so this test guards against its return and never failed.
