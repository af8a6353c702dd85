# `cluster finalize` succeeded although no server had been upgraded

Found by an outside test of the operator's tools, by a model.

After a rollout that was taken back, every server runs the old release. The new release's `cluster finalize` then exited with 0, so a script took the upgrade for done. It asked for the newest version that the servers served, and the cluster was at that one already.

It now asks for its own version, or for the servers' if that is newer. The registry refuses, and names the servers that are behind.

**Test.** `RollingUpgradeTest.itIsNotFinalizedBeforeAnyServerIsUpgraded`.
