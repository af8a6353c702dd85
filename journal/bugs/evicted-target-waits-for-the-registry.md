# A stream in a move to a single node stopped without the registry, once that node had evicted its replica

**Found by.** A tester who attacked the core.

**How it showed.** The registry stopped while about 200 streams at factor 1 were being moved to a node with a full cache. Up to 21 of them then served nothing until it was back, though every node was up.

**Cause.** The only target of a move acknowledges a joint ballot only once it knows that its record is not from before a crash. It kept that in memory with the replica, and only the registry could tell it again.

**Fix.** A replica that takes part in a move to a single node is not evicted while its record is fresh (`ReplicaCache.isIdle`).

**Test.** `EvictedReplicaTest.theOnlyTargetOfAMoveGoesOnAcknowledgingWithoutTheRegistry`.

**Cost.** Those replicas stay in memory until their node learns that the move has ended. The movers' windows bound how many begin.
