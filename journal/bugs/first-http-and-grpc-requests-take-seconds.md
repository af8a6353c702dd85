# A node's first HTTP and gRPC requests took seconds on busy cores

- **Found by** the check of the promises, in which 80 to 900 answers of a run were late.
- **How it showed.** HTTP answers took 2 to 4 s in a cluster's first seconds of load, and after a node's start.
- **Cause.** The first requests of each kind loaded and linked about 1,600 classes, mostly on the one thread that serves every HTTP and gRPC connection of a small node.
- **Fix.** A node [sends itself such requests](../warming-up.md#http-and-grpc) while it boots, and `/healthz` waits for that.
- **Cost.** About a second of processor time at each start.
- **Tests.** `ColdStartTest` and `ApiWarmUpTest`.
