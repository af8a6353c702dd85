# A wave said that it waited for repair, but not that repair had too few nodes

**Found by.** `RandomHistoriesTest`, seed 23, once [another fix](sync-node-hides-a-left-copy.md) had changed the histories that its seeds give.

**How it showed.** A stream at factor 4 had a retired node, and only three nodes could take streams. Three waves ran on, and their status did not say that the operator had to add a node.

**Cause.** The status asked whether there were enough nodes only for the streams that the wave itself had yet to move.

**Fix.** It now also says for how many of the awaited repairs there are too few nodes.

**Test.** That seed.

**Cost.** None.
