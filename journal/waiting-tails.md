# Tails that may not create their stream

**The problem.** A subscription created its stream, because a tail needs a leader to hold it. So a token that could only read was able to
add any number of permanent records to the registry. Yet a reader often subscribes before the first write, and must then hear that write (P7).

| option | cost | why not |
|---|---|---|
| Answer "no such stream" | None | Every application would have to poll, and a tail from the end would miss the first events. |
| The client library polls | One linearizable lookup for each tail and interval: 100,000 a second for 100,000 tails that want to hear within a second | Every first event waits for the next poll, so polls must be frequent, and no node can bound them. |
| A quota of streams for each token | A durable count, and a way to collect unused streams | It is still durable state, made by a reader. |
| The registry tells nodes of creations | A table of watches in the registry, rebuilt at each change of leader | Much machinery for the rare case below. |
| **Wait at the stream's home** | A map entry for each name | Chosen. |

These figures are arithmetic. Only the chosen design was built.

**The choice.** The home of a slot is the node that writers ask to create a stream, so it learns of the creation without asking. The tail is opened
there as on an empty stream, after a linearizable lookup, which also fixes "from the end" at position 0. When the node learns a record, `WaitingTails` submits the
subscription again under the same id, and the ordinary path routes it. Sending a redirect instead would have been shorter, but a client takes a redirect
to the same node as a failure, and insists elsewhere.

A stream is created away from home when its writer cannot reach the home. For that case each event loop looks up a sixth of its waiting names
every second, in batches. The first version looked up a fixed 512 every 2 s, to keep the registry's load flat. With 3,000 tails on one loop the simulator
reported a tail silent for over 10 s, against P7. So now the delay is fixed, and the load is bounded by a limit of 12,000 names for each loop.
A tail is sent home when the view changes and its home is up. It is sent away if its lookup fails, since a node that is cut off from the registry would stay silent.

Random seeds found one slip: the time of the last poll began at 0, and a monotonic clock can be negative, so a tail that came before a
node's first tick was never looked up.

A caller that may append still creates the stream by subscribing. It could do so by appending anyway, and its tail then outlasts an outage of the registry.
