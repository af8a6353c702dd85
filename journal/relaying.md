# Partial partitions: relaying, and repairing around a node

## The problem

A caller that was cut off from one leader was refused for as long as the cut lasted. A node that was cut off from the registry alone was marked down, and could hold up a retirement.
A node that was cut off from its peers alone kept its streams on two working copies with "0 degraded", made every node look unreachable, and stalled its own drain.

## Relaying

| option | outcome |
|---|---|
| A follower takes over for the caller | Rejected earlier: two such callers would pass the lead back and forth. |
| Followers forward requests in peer messages | Not built. Rights, deadlines, windows and a tail's credit belong to a connection, and each would need a second form. The bytes would also compete with replication. |
| A tunnel with TLS inside TLS | Not built. It hides the token from the relay, but every node is trusted with tokens anyway. |
| A peer passes on the greeting, and then copies bytes | Chosen. The far end sees an ordinary connection, so every kind of request works, the registry's too. The direct path gains no work. |

The client races the relayed connection against the one that it has, and changes only when the node has answered a ping on the new one. A greeting would not do: a node that wakes from a pause accepts all the waiting connections at once,
and every client would then send its requests and open its tails again. For the same reason a direct attempt starts together with each relayed one. Going back waits for the calls in flight, so none is sent twice.

The cost is that a dead node is looked for through its peers too: one connection for each client that needs it, every 2 s and then every 10 s once the registry lists it as down.

The simulator runs the client's real code. It does not run the link to the registry, so `RegistryPath` plays that part, in every second seed. In the others a cut from the registry takes every path, as it did before, since that is the harder case for safety.

In `PartialPartitionTest`, the slowest append with its read and delivery took 0.84 s when the client was cut from a node, and the slowest HTTP read 0.77 s when its gateway was. The load lagged by up to 30 ms. An earlier run, which sent 7 MB
of appends into the cut as it began, took 1.6 and 0.99 s. Stolen processor time was not recorded.

On a saturated machine that test once took 2.19 s, and it was not only the load. Tails had fled to a follower that was cut off from the leader too, which held them for a second as it does after a failover.
Taking only the tails back left 1.99 s, since that follower also holds appends and reads while it asks for pre-votes. The client now takes them all back when it reaches their leader through a relay (`PartialCutTest`).
A tail that was taken back kept its room in that follower's window for a second, since no answer came to free it. Under one seed in some dozens it had to return there, and was 3 s late. The room is now freed at once (`RelayTest`), and 300 seeds pass.
Letting a leader's redirect send a call back to a member that it had tried was the first guess. That made circles of redirects longer, and was not needed.

One caller at factor 1, over TLS, took these medians in four alternating pairs. The machine was saturated and 29% of its processor time was stolen, so they show only that the relay adds no large cost.

| append | direct, ms | relayed, ms |
|---|---|---|
| 100 bytes | 6.4, 3.6, 8.0, 1.7 | 8.2, 11.2, 7.6, 4.5 |
| 900 kB | 70, 90, 104, 54 | 87, 77, 70, 60 |

## A node that its peers cannot reach

| option | outcome |
|---|---|
| Mark it down | Not built. "Down" also lets another process take its name, and its streams at factor 1 do serve. |
| Let the registry find the culprit in the graph of broken links | Not built. It knows only of the links that are in use, so two bad links of 139 look the same as a total cut. It would also change how an old log replays. |
| The node reports it | Chosen. A pong proves both directions, so the node sees every kind of cut, and can ping a sample of 32 to learn whether it is on the smaller side. Old heartbeats never have the new bits. |

A verdict for the whole node misses an even split, and a node that is cut from just the two others of one quorum. So the registry also judges each quorum, by the peers that such a node names.

## "Unreachable"

The registry hears the same from a dead node as from one beyond a partition, and called the streams of both "waiting". Taking them out of that count would have silenced every alert on it for a dead node.
So the released counts keep their values, a new one says how many of those are unreachable, and what people read shows the two apart. The status's bytes are fixed for released clients, so the count is a second query, made only if anything waits.
