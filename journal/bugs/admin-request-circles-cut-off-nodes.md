# An admin request went back and forth between nodes that were cut off from the registry

**Found by.** A tester of the [fix for revoked tokens](cut-off-node-honours-a-revoked-token.md).

**How it showed.** Three nodes of four had lost only the registry. A minute after a token was revoked they still honoured it, since each asked only the other two. `token list` timed out in the same way, though the fourth node could have answered.

**Cause.** The client passed over only the node that it had asked last, and preferred those to which it had a connection.

**Fix.** It remembers which nodes have failed to reach the registry, and asks those last, the earliest failure first (`Dispatcher.relayed`).

**Test.** `OutcomeTest.anAdminRequestFindsTheOnlyNodeThatReachesTheRegistry`.

**Cost.** While the registry is down, a client that keeps asking connects to one node after another.
