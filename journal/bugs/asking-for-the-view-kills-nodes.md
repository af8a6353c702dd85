# Asking for the view killed nodes

**Found by.** The outside review of `90fe847`.

**What.** One frame of 131,072 requests for the cluster's view, from a read-only token, ended or hung a node. A stranger could do the same to other nodes with empty gossip calls.

**Cause.** A request of two bytes is answered with over 30 KB. A turn's answers were encoded into one array, and charged afterwards. Each gossip call made the node's own client fetch a view from any node.

**Fix.** Answers are encoded a frame at a time, and each is charged before it is kept. A connection may be owed 16 views, and each weighs on the loop's intake as its answer does.
Gossip is answered from the node's own view. What a caller sends before its token is accepted is bounded too.

**Test.** `TransportTest.onlyAFewRequestsForTheViewAreServedAtATime`.

**Cost.** A client that asks for more views at once is refused, and retries.
