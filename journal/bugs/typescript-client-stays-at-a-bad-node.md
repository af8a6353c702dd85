# The TypeScript client stayed at a bad node

- **Found by** an outside test of the clients, by a model.
- **How it showed.** With a deadline of 3 s, all 250 appends ended "unknown" at a frozen node, although two other addresses served. The same happened at a node that was cut off. In a split of five nodes, a tail stayed on the side that lacked its stream's majority. A balancer's 404 ended tails and workers for good.
- **Cause.** Each call judged the node by itself, and a short deadline left it no time to. A refused tail was added again at the same node. An address that had worked was treated like a mistyped one.
- **Fix.** `Nodes` judges from all requests, with health checks that outlive any call. `Detours` remembers where a stream was last refused or served. Refused tails go round the other addresses on spare connections. See [the design](../typescript-failover.md).
- **Cost.** A node that stands still for 1.5 s now loses the client's tails and workers, where it took about seven seconds.
- **Test.** `typescript/test/nodes.test.ts`.
