# A prefix's admin ended a node while the registry was paused

**What.** A token that is admin of one prefix asked again and again for an explanation of 1,024 long names, while the registry was paused. A node with a heap of 256 MiB ran out of memory within seconds. A flood test of the native port found it.

**Cause.** The requests that wait for the registry were bounded by their number, 1,024, and each of these takes 260 KB.

**Fix.** Such a request takes one more of the 1,024 places for each KiB (`AdminProxy`).

**Test.** `AdminProxyTest.onlyAFewLargeRequestsWaitForASilentRegistry`.

**Cost.** A token that is not the cluster's admin can have only one of the largest requests open at each node. The others are refused, and retried.
