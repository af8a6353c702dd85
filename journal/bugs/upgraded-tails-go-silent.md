# Tails on upgraded streams waited behind streams that were down

**What.** One client tailed 60,000 streams on three nodes, and a wave took 600 of them to factor 3. Then a node was killed. Appends to all 600 were stored within 0.1 s, but only 518 tails heard
their event within 2 s, and 71 had still not heard it after 40 s. The simulator had missed it: it had 12 tails at most, and checked P7 only at the node.

**Cause.** The first guess was that the client queued these tails as streams at factor 1. That was half of it. With 6,000 tails on the dead node, the old code failed over at once in the simulator. With 10,000 it did not:

1. A tail that had never been redirected knew nothing of its stream, so all of the dead node's tails went to the two others at once.
2. Each tail on a stream that was down made a node ask the registry, with a write, since subscribing may create a stream. Meanwhile it held one of the 4,096 calls that a node always admits.
3. The nodes refused the rest, 2,808 calls in that run, whether or not their streams had been upgraded.
4. A refused call waits for a turn from the retry budget of its quorum. For an unknown quorum that was the budget of the slot's home, which the streams that were down shared. It gives 40 turns a second, and none of those succeeded to earn more.

**Options.** The first three were judged by reasoning, and not built.

- *A larger budget, or none.* That brings back [the storm that the budget stopped](retries-keep-a-cluster-down.md).
- *Only a budget of their own for calls that know nothing.* Then no tail starves, but each still waits for its place in a search of all the dead node's streams, which grows with their number and needs the registry.
- *Have the client fetch the records of its tails now and then.* That costs something for every idle stream.
- *Have the leader tell each tail of a new record.* It costs two small messages for each tail in each move, and nothing when idle. We chose this, together with the second option for whatever the client still does not know.

**Fix.** `Subscribed` carries the record, and is sent again when it changes. Attempts for streams that seem to be down pass through a bulkhead (`Searches`). A call joins the budget of the streams that are down only when a live node has shown that it belongs there, and
then after two opinions instead of three. At the node, a search that only waits for the registry no longer counts against the calls admitted, and one that knows its stream to exist asks with a lookup instead of a write.

**What failed.** The first bulkhead let searches follow only as others were answered, plus 640 a second. With the registry silent, a first append to an upgraded stream then waited a second behind 1,024 others, which the old code had not made it do.
Searches that may succeed now also leave at 10,000 a second. We noticed only because the drill was changed from a registry that answers "unavailable" to one that says nothing.
Then 2 of about 2,700 random drills failed. In the one that we traced, the wave had passed over a node of the stream's slot, and a first append waited a second there for the silent registry. That has nothing to do with the streams that are down, so with no registry the drill now leaves such streams out.
A shorter wait would send upgraded streams to the wrong queue whenever the registry is merely slow.

**Result.** The same 60,000 tails, on a machine of 32 cores with a load average of 26 to 40 from other work. Each is a single run, and in each all 600 tails heard their event.

| the node is | the registry is | appends stored after | last tail served after |
|---|---|---|---|
| killed | up | 0.1 s | 0.18 s |
| killed | paused | 0.2 s | 0.19 s |
| paused | up | 0.9 s | 1.16 s |
| paused | paused | 0.8 s | 0.84 s |

[java.md](../../docs/guide/java.md#routing-and-retries) gives the limits that remain. `HalfUpgradedTest` and `RoutingTest` hold the cases, and the random seeds play the same drill. Theirs are small: 1,000 seeds did not catch the planted bug that its scenario does.

**What it taught.** A queue that is meant for calls with a shared fate must be keyed by what is known, and not by a guess. And a fault that needs more calls than some bound admits is invisible to a simulator that never reaches the bound.
