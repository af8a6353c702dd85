# Streams were placed on a node that refused appends

**Found by** an outside test of crashes and disks, at 70ac8b2b.

**How it showed.** With one disk of three full, a third of new streams refused their first append. A drain moved 12 working streams onto such a node, where they froze.

**Cause.** A creation kept its sender as the first member without asking about room. Placement compared the free bytes with the node's own directory, and ignored the node's report that it was full.

**Fix.** `NodeTable.takesAppends` is the one test, for creation, placement, plans, promotions and the choice of witnesses. A move retreats from a target that fills up. A full node gets a new stream only if there are too few others.

**Test.** `FullNodeTest`.

**Cost.** A client needs one redirect to find a stream that was created away from its home. The fix applies from the third cluster version.
