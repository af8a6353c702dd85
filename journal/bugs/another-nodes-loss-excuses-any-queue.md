# After any node's loss, appends to sound nodes waited until their deadlines

**Found by** two waves under races of eight conditional writers, while one node was cut off and then killed. Five nodes and the load shared four cores, of which an eighth was stolen.

**How it showed.** Both waves ended and every check held. But appends to streams with no faulted node took up to 30 s.

**Cause.** For 30 s after any node was lost or found, the Java client refused nothing for overload, at any node. On saturated cores some node is silent for a moment again and again, so that never ended. This was read from the code and shown in the test below. The run's slowest calls were not traced.

**Fix.** That excuse now holds only for the node itself. The queue for another may grow to 5 s, and then counts as overload.

**Test.** `OverloadedClusterTest.anotherNodesLossExcusesAQueueOfOnlyAFewSeconds`.

**Cost.** Survivors that are over 5 s behind after a failover have appends refused that they might have served later.

**What is left.** An append that has timed out in a node may have been stored, so it is never refused, and may be repeated until its deadline.
