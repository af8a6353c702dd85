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
Placement does not look at bytes or traffic, beyond avoiding nearly full disks.
