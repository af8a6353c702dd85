# The console called a nearly full disk well

- **Found by** an outside test of the operator's tools.
- **How it showed.** Other files filled 92% of a node's disk, and the console said "All is well". The alert and the node's warning used the same ratio.
- **Cause.** All three took the disk's size for the node's own files and the free room.
- **Fix.** A node measures the size, and has a metric for it. From cluster version 5 its heartbeat says whether the disk is 90% full, which the registry passes on to the console. Placement [only avoids such a node](copies-go-to-a-disk-that-others-fill.md), so that a large disk which others fill is not shunned while it has room.
- **Tests.** `NearlyFullDiskTest`, `WarningsTest.aDiskThatOtherFilesHaveFilledIsNamed`, and a verdict in the console's `large.test.js`.
