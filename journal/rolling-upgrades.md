# Rolling upgrades

**The problem.** Each release needed a restart of the whole cluster, with no way back. The machinery must be in the release before the one that first uses it, since that is the build which has to refuse a finalized cluster.

We took Kafka's explicit command, and CockroachDB's rule that only senders and writers test the version. None of the options below was measured; they were weighed on paper.

| question | options | choice |
|---|---|---|
| Who raises the version? | The registry, once all have reported, as in etcd; or the operator | The operator. The last restart would otherwise end the way back, just when the new release first runs everywhere. |
| How do nodes report? | In heartbeats, or in boots | In boots, which are logged beside the finalization, so a node that goes back cannot race it. A node that is down counts as it last started. |
| How do members report? | By a logged request after each start, or by answering the leader just before | By answering. A logged report is out of date from a member's start until it has rejoined, and for as long as a member that went back is down. The price is that every member must be up. |
| What does a command carry? | The cluster's version as its leader knows it, or the range that its leader serves | The range. A leader that has not applied its log yet does not know the version, and would have stamped its own newest, and so finalized by accident. |

A member can still go back between its answer and the commit. It then stops at that command, before it stores any of it, and the newer build starts on its directory. That costs a member for a while, and never a wrong state.

**Testing before there is a second release.** A system property makes this build claim the next version. That tests the reports, the refusals and the runbook, but no format, since none differs. `RollingUpgradeTest` takes a directory of jars for the day that one does.

**Left for the release that needs it.** Nothing tests the version yet, so a node only flushes it, and has no accessor for its loops. A member that is two releases ahead is not refused, though such a node is: that check belongs in the build that first drops a version.
