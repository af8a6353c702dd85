# The Node.js client drops its other calls when a cut-off node ends one

**Found by** the check of the promises, which saw subscriptions end after a partition had healed. **It is open, and no server can mend it** except by keeping its clients.

**Cause.** Node.js cancels every ping on a connection that has had a GOAWAY, and grpc-js takes a failed keepalive ping for a dead connection.

**Wrong guess.** That the node's GOAWAY was needed for it, so that leaving that out would help. A mock server that sent none, and ended one of two subscriptions, showed otherwise:

| The mock ends one call with | The client | Its other subscription |
|---|---|---|
| UNAVAILABLE | sends a GOAWAY of its own, 4 ms later | ends at the next ping, 8 s later |
| ABORTED | stays on that node | goes on |
| UNAVAILABLE, to a client with `keepAliveInterval=2000000000` | sends a GOAWAY of its own | goes on |

The client closes its channel whenever it chooses a node again. So each status that makes it move also costs it its other calls.
Leaving the GOAWAY out would gain nothing, and proxies would lose their sign to move. Ending no call would [keep clients on the small side of a partition](callers-stay-on-a-cut-off-node.md).

**Test.** `isolated-node-costs-a-grpc-client-its-other-calls`, which is expected to fail.
