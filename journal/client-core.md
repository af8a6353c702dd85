# One core to a thread, and no timer for a request

**Problem.** A few clients must drive 500,000 appends a second, hold tens of thousands of subscriptions each, give up on a dead node once and not once a
stream, and run inside the simulator.

**Choice.** Routing, retries and tails are one single-threaded core behind a small port. "Connections per node" is the number of such cores, each with a thread,
its own connections and a share of the slots. They share nothing, so there is no lock but the semaphore for bytes in flight; each pays for its own copy
of the view and its own pings. A core sends what gathered during its last turn, so batching needs no delay. One pass over the requests in flight every 50 ms
stands in for their timers.

**Measured** against a node that stores nothing, with 200-byte events, on a busy 32-core machine (load average 25 to 38), three rounds after a first to warm up:

| I/O threads | in flight | JDK | appends/s | I/O thread's CPU for each |
|---|---|---|---|---|
| 1 | 4,096 | 25 | 1.17–1.23 million | 0.80–0.85 µs |
| 1 | 4,096 | 17 | 0.91–1.08 million | 0.87–0.88 µs |
| 2 | 4,096 | 25 | 1.67–1.76 million | 1.07–1.14 µs |
| 1 | 64 | 25 | 0.31–0.41 million | 1.3–1.6 µs |

```
mvn -pl client -am package -DskipTests
java -Xmx1g -XX:ActiveProcessorCount=6 -cp protocol/target/classes:client/target/classes:client/target/test-classes io.streamlift.client.ClientCeiling 1 4096
```

That is one node and full batches; spread over 140 nodes, packets will cost more than all of this. Requests in flight are kept in a plain `LinkedHashMap`.
A ring indexed by id would allocate less, and was not built, because the plain form is already twice as fast as is needed. No other design was measured.

**Reasoned, and held by scripted tests:**

- *Silence is counted in ticks, not read from the clock.* A client that wakes from a long pause would otherwise find every ping overdue and give up on
  every node at once.
- *A request becomes an attempt only when it is written to a connection that has been greeted.* So an append to a dead node ends "refused", which is true and
  more useful than "unknown".
- *"Wrong position" is not always "not stored".* After an attempt in doubt, a stream that is short of the expected position may yet grow to meet that attempt.
  The client says "unknown" then, and likewise in place of "lost".
- *A subscription's window outlives its connection.* If each new attempt began with full credit, a stalled subscriber would grow by a window with every failover.
- *Refusals are waited out for about a second before the client insists elsewhere.* The first version went elsewhere after four, within some 15 ms. Reading the
  node's side showed the harm: a node that is insisted upon may create a stream, so a burst of creations would have scattered streams away from their homes.

**A limit.** The deadline is checked just before each write. A process frozen for minutes between that check and the write can still send a retry after the nodes have
forgotten its ids. An expected position protects against that.

**The tests were checked with five planted faults.** Four were caught. Removing that last check of the deadline was not, because the test's long freeze tripped the
periodic pass first; a test for a deadline that falls between routing and sending now catches it. One minute of Jazzer on the protocol's decoders (765,000 inputs) found nothing.
