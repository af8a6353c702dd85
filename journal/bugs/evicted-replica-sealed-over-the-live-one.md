# An evicted replica was changed, and sealed over the live one

**Found by.** The outside review of `90fe847`.

**What.** With no disk fault, an event that was acknowledged at factor 3 was gone after a failover, and the next append got its position.
Or the node's sound disk was called damaged at its next start.

**Cause.** A conditional deletion asks the registry for the stream's record, and the callback gave the answer to the `Replica` object that it had captured.
If the leader resigned meanwhile, the cache could evict that object, and the next message loaded a second one. The late answer then changed the first.
That change was journalled under a version that had been used, and the stale object was later sealed over the live state.

**Fix.** The callback finds the replica by name. For the whole class, an evicted replica is marked, and every path that changes, seals or accounts for a replica
checks the mark and stops the node before anything is written. Eviction also ends the replica's `Leader`, which a hand-back that waited for the pacer could otherwise wake.

**Test.** `EvictedReplicaTest`. The simulator has mixes whose caches are always full and whose registry answers late, and its random seeds find the planted bug `evicted-replica-changes`, which puts the fault back.

**Cost.** None.
