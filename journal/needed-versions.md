# How a request says which version it needs

**Problem.** A server closes a connection on which it gets a request that it cannot read. The callers of this release's new requests each tested the cluster's version, and the registry had a list of its own for logged commands. Another request with no test would have compiled and passed.

| option | why not |
|---|---|
| An abstract method on every request | The compiler forces it on a new kind, but not on a new field or constant of an old kind, and it cannot tell a wrong answer. It would also add a line to over a hundred records. |
| A version beside each wire code | It has the same gap. `ASKS_FOR_GONE_IDS` is a flag under an old code, and 0.4.0 silently takes it for another question. |
| Let a receiver skip what it does not know | Requests have no lengths, and 0.4.0 is released. |
| One table, checked against the last release's own codec | This was chosen. |

The test makes random samples of every request from its declaration, and has the pinned jar of 0.4.0 read each and write it back. A request must be in the table exactly if the bytes come back different. At its first run it found a field that we had not thought of, the heartbeat's `nearlyFull`. That and a read's `wantsBounds` are listed in the test as hints, which the old release must read and may drop. Refusing a heartbeat would stop its node.

The same test has the old codec read samples of every answer whose kind it knows, which covers a client of 0.4.0 against these servers.

**Which failure.** A sender that sees an older release fails the call for good, since no cluster is finalized while such a server runs. A node of this release may only be the last to hear of the new version, so it first asks the registry. At first it always answered "refused", which is retried. `RollingUpgradeTest` showed that the caller then waits out its deadline, and may be told only that the node did not answer.

**Cost.** None on a finalized cluster, where each check is one comparison of two numbers. Before that, a request costs one lookup in a small map. That was not timed.

**What it does not cover.** Messages between nodes have no caller to refuse, so their senders still test the cluster's version. The callers that have an older way to do their work also still test it, in order to choose.
