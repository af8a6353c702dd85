# A command with `--dir` reached another cluster

**What.** `--dir` gave the client the addresses of all the cluster's nodes, stopped ones included. A stopped process holds no port, so
another local cluster could be listening there, and a client takes its cluster from the first address that answers.

**How found.** `CommandLineTest` once got "there is no stream" for a stream that existed, while other tests ran beside it. Its cluster
is started by a process that then exits, and with it went the claim on its block of ports. That run's logs were not kept, so this cause is
inferred: `ReusedPortsTest` gives the very same message. The other explanation, that a cold start can answer "no such stream", was
tried on real processes in the same order, and was never seen.

**Fix.** Only running processes are asked. A new cluster avoids a block in which any port is in use, and the test keeps its block.
