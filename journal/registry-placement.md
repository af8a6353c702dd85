# Few peers and even load

**Problem.** Each node should share streams with about a dozen peers at any cluster size, in other zones, with equal load.

Nodes stand in a ring with zones interleaved, and a home's slots use six variants of the next six nodes in other zones.
The question was which variant each slot gets. Replicas are counted in slots at factor 3 (`SlotTablesTest`).

| choice of variant | 140 nodes in 3 zones: most replicas on a node (mean 351) | neighbours that inherit a node's slots (30 nodes) |
|---|---|---|
| each equally often | 490 | 6 |
| the one whose nodes have least so far | within the test's bound of 439 | 2 |
| the sum of both costs (chosen) | 393 | 6 |

The first guess was that a ring's symmetry would even out the load. It does only when zones are the same size: with 47, 47
and 46 nodes the interleaving slips, and some nodes fall in more windows. Choosing by load alone settles into a cycle that uses
two variants, so one node's failure would land on two neighbours.

With the chosen rule, the busiest of 1,000 nodes has 54 replicas against a mean of 49, and no node has more than 14 peers.

## Hot streams

Equal shares of slots even out millions of ordinary streams, but one stream at 4,000 appends/s outweighs all the others on its node
(1,560 among 140 nodes). So nodes report their busiest slots, and a rebalance deals those out first. Shrinking the share of
whichever node is busiest was rejected on paper: it might move the hot slot itself, and chase it from node to node.

Computed, not run, for 140 nodes, 218,000 ordinary appends/s and eight hot streams of which three share a node (`SlotTablesTest`):

| appends/s on the busiest node | by slots alone | with hot slots |
|---|---|---|
| factor 1 | 13,570 | 4,705 |
| factor 3 | 16,378 | 8,098 |

The first version reached only 11,153 at factor 3: it forgot that a hot slot's home should not be chosen as another's replica.
The price is in bytes: the hot nodes keep 53 slots where the others have up to 121.

## Bytes

A node knows its disk's use, and the registry its number of replicas, but nobody a slot's bytes: that would take a scan. So what a node holds beyond the
median for its replicas is taken as a lump, and its share of slots shrinks by as much. Computed, not run, for 30 nodes with twelve giant slots (`DiskWeightsTest`):

| the fullest node over the mean | factor 1 | factor 3 |
|---|---|---|
| before | 1.10 | 1.42 |
| shares by lumps alone | 1.17 | not computed |
| and the most grown slots stay (chosen) | 1.00 | 1.27; 1.17 after a second rebalance |

The first version made things worse: a node that shed a fifth of its slots shed a fifth of the giants, onto nodes that were also given more. A giant became one
by being busy, and nodes report their busy slots anyway, so the registry now adds those reports up (`HotSlotHistory`) and moves such slots last. It misses a giant that grew slowly,
or from few large events. Shares in proportion to disk size were rejected on paper: a disk twice as large would bring its node twice the traffic.

## Waves

All of the above is about the slot table, and a wave need not follow it. So the targets that a wave would choose were computed for every slot, at factor 3 in three zones.
The figures are the busiest node's replicas over the mean:

| nodes | the least that the zones allow | an ordinary upgrade | `onto`, before | `onto`, now |
|---|---|---|---|---|
| 14 | 1.17 | 1.19 | 1.39 | 1.19 |
| 20 | 1.11 | 1.14 | 1.39 | 1.14 |
| 140 | 1.01 | 1.12 | 1.41 | 1.12 |

`onto` used each variant equally often, which is the first row of the first table again. It now deals a slot table for its own nodes, so the last column is the second by
construction; `WavesTest` checks the row for 20. A wave also filled a disk to 95% while a neighbour had room, and now spares one that is over 80%.
It still knows nothing of a stream's bytes or traffic: two hot streams that land together are parted only by a rebalance.

## Repair

A stream that lost a node was given its slot's next usual node in that zone, and the slots of one node share few of those. So among 140 nodes one target received 47% of a lost node's replicas (38 to 55%).

| option | verdict |
|---|---|
| Twelve targets, chosen by slot | A node is in about 350 slots, so by arithmetic chance alone puts the busiest target near 12%, and far over it at 1,000 nodes. |
| The twelve nearest to the lost node | With each further loss, peers would wander further round the ring. |
| The twelve nearest to the stream's first node, chosen by the stream's hash | Chosen. `RepairSpreadTest` holds the busiest to 12%, and a node's peers to 28 after one loss and 48 after twelve neighbours in a row. |

The price is that repaired streams no longer match their slot's row, so the next rebalance moves them once more. A machine that returns with an empty disk still gets everything back, since it would otherwise stay empty.
