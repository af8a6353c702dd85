# The only node of a cluster answered reads after a copy of its disk had taken its place

**How it showed.** A reviewer found it, while attacking the [witnesses](old-disk-passes-for-good.md). The only node was frozen, and a snapshot of its disk was started elsewhere and took appends.
The original woke, cut off from the registry, and answered reads that lacked them.

**Cause.** A lone owner confirms each read with its witnesses. A node with no peer has only the registry, and skipped this so that it could be read while the registry is down.

**Fix.** The exception is gone: such a node confirms reads with the registry, and ends its tails when it cannot reach it.

**Test.** `CloneTest.theOriginalAnswersNothing`, for one node.

**Cost.** In a cluster of one node, each read waits for a commit of the registry, which makes one every 15 ms at most. While the registry is down, that cluster now serves no reads or tails, as it already took no appends (`FrozenStreamIssues`).
A second node ends both costs.

**Why not both.** The node cannot tell a registry that is down from one that it is cut off from, and the registry cannot tell a node that is cut off from one that has lost power and is starting again. So either the node stops or no node may
restart unaided. Refusing only a start at a new address would have kept every node that a scheduler moves waiting for an operator.
