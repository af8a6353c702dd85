# A node halted when it met a peer while it went through the others

**Found by** seed 3205493, at `55d704ce1`.

**How it showed.** A heartbeat's report of the relayed peers threw `ConcurrentModificationException`, which halts a node.

**Cause.** `PeerTable` makes a peer's entry when that is first asked for. The test of each peer asked about another, which had none yet, while the table was being iterated.

**Fix.** The table is iterated through a list that is copied when a peer is added. That covers every other loop over the peers too.

**Cost.** Meeting a peer copies a list that has one entry for each peer met so far.

**Test.** `PeerTableTest`.
