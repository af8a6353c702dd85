# A registry for 5,000 nodes

**The problem.** At 1,000 pretend nodes, one restart made the leader send 1.6 GB of views and miss heartbeats for 16 s. Counting one node's streams among 38 million took 41 s, and a wave moved about 40,000 streams a second.

All figures here are from four cores of a **busy** machine, where the same code varied by half from one minute to the next. They are processor time of the state machine alone, on RocksDB, unless they say otherwise.

## Views

| option | verdict |
|---|---|
| Encode the whole view once | Saves the encoding, but still sends 0.5 MB to each node. Not built. |
| Pass views from peer to peer | Needs a tree, and its repair. Differences make it pointless. |
| Differences in the answers to heartbeats | Chosen. A change was 41 bytes for each node, in `bench registry` with 140 nodes. |

A node skips versions, and a client asks different nodes. So a node that compared two of its own views would leave out an entry that changed and changed back, while a client held the state between. Nodes therefore pass on the registry's differences, and never make their own.

**The first version ran the leader out of heap.** `bench registry --nodes 5000` on four cores fell behind, nodes were marked down, and each one that came up again made a new view, a new placement and new differences. Unsent answers held them all.
Now the heartbeats of one command share one view, differences are made only for a few distances, and witnesses are chosen on a ring that outlasts ups and downs.

Joins were the other surprise: 50 in one command held heartbeats up until nodes began to ask for signs of life and to reconnect, which cost more than the heartbeats. Boots now queue behind heartbeats, a node's patience grows with the cluster, and slots are dealt only in a pause of the joins.
**None of these has a figure of its own, and no run with 5,000 nodes has reached its end**: three members and the pretend nodes do not fit on four cores.

## Heartbeats

With 5,000 nodes, each sending a heartbeat and a clock twice a second, the applying thread took 138 to 167 ms a second before, and 81 to 121 ms after, in one run each. The profile had no scan of all nodes, only many small things: inserting the rows (26%), choosing witnesses (12%),
listing jobs (13%), encoding each request again to check its size (8%), and adding up latencies (8%).

## Counting a wave

| with 38 million records on 140 nodes | before | after |
|---|---|---|
| everything, from the census | 67 s | 0.11 s |
| one node's streams, from its copies | 41 s | 0.48 s, for 270,000 |

The figures for before are from an earlier study on the same kind of machine. A sweep of copies must not use the table of first nodes that queries use, since that differs between members and the page ends would too.

## Moves

With requests of 64 and 38 million records, inserting into RocksDB was 43% of a move. Two alternate runs, in µs of the applying thread for each move:

| | first run | second run | the whole process |
|---|---|---|---|
| inserts on that thread | 10.3 to 13.7 | 12.2 to 14.8 | 16 to 25 |
| on a thread of their own | 7.4 to 10.6 | 9.7 to 10.9 | 22 to 27 |

We expected 43% and got about 25%, and the process as a whole does more. The likely cause is that the two threads share caches, and each read looks in one more map. In a calmer minute the first row was 8.6 to 10.5. What is left is flat: the largest item is the seek of each request's scan, at 12%.
Keeping promoted rows in memory and inserting them in large sorted batches was rejected on paper, since each batch would hold up heartbeats.

## What grows on a node

In the simulator, after a wave, a node kept state for 24 peers among 140 nodes and 27 among 1,000. Idle processor time for each node was 1.4 and 2.0 ms a second, with the simulator's own work included, so that says little. Three things do grow:

- Every node pings each that is down, and keeps the peer and its connection afterwards. Five restarts took the 24 peers to 34.
- Asking whether a machine has stood still pings every node.
- `PeerFencing` walks the view twice a second, and on a secured node the lease walks its voters ten times a second.
