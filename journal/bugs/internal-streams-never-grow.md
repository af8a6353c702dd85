# The feed's and the mirror's streams kept the factor that they were born with

Found by outside tests of the feed and of the mirror, by a model.

**How it showed.** A feed that was enabled on one node stayed at factor 1 after the cluster had grown to three, so one crash stopped it. A group that was made while a node was being replaced kept factor 2. So did `$mirror/reports`, which a promotion needs, and the streams of a standby whose nodes were still joining.

**The cause.** The factor was lowered to the number of nodes at creation, and nothing remembered that it had been.

**The fix.** A standby's stream is created with what there is, and is owed the rest. For the internal streams, the registry remembers the lowest factor that one may have been left with. When the cluster has more nodes than that, it sweeps them and marks each as owed, a page in each tick. That also mends those that 0.4.0 left small, at `cluster finalize`.
[The decision](../owed-factor.md) says why these are not simply owed three from the start.

**Tests.** `InternalStreamsTest`, `OwedFactorTest.aStandbysStreamGrowsAsItsNodesJoin` and `OwedFactorScenarioTest`.
