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

## Testing before there is a second release

| the other build | why not, or why |
|---|---|
| This build, with a property that makes it claim the next version | It was the first test. It covered the reports, the refusals and the runbook, but no format, and it put a switch into the product that could ruin a cluster. |
| An earlier commit | The messages between servers are free to change until the release, so no earlier commit speaks them. |
| A whole Maven build of a patched copy | It would add a minute or two to every run, for the same classes. |
| **A patch whose files are compiled over the class path** | It takes a few seconds. The files that name `ClusterVersion.CURRENT` are compiled too, since the compiler copies that constant. |

The patch deflates every journal batch and peer frame from version 3 on. The test makes 18 restarts and finalizes, while 30 streams at factor 3 are appended to, read and tailed, and one capped wave takes 2,000 streams from factor 1 to 3.
The way back is by SIGKILL, so that the older build replays the newer one's journal. No request failed. It took 178 s on three cores of a busy machine.

To see that it can fail, we once let the patch ignore the version. The older nodes then closed their connections with "unknown peer message 255", and the test failed in its first roll.

It found one fault, in the runbook: with streams at factor 1, `node safe-to-restart` never says yes without `--allow-unreplicated`.

**Left for the release that needs it.** Nothing in the product tests the version yet, so a node only flushes it, and has no accessor for its loops. A member that is two releases ahead is not refused, though such a node is: that check belongs in the build that first drops a version.
