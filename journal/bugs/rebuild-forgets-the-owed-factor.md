# A rebuild or a salvage forgot the factor that a recovered stream was owed

**Found by** the authors of the rebuild, as a known limit.

**How it showed.** A stream at factor 3 was recovered onto one node, and the registry was lost before repair had grown it. Without a recent export it stayed at factor 1, and the cluster called itself healthy.

**Cause.** Only the registry's row had the owed factor.

**Options.** The record has no room for it that the clients of 0.4.0 could read. But the node that takes a recovery knows the record from before it, so it can work the factor out by itself, with no message.

**Fix.** `ReplicaState` keeps the former factor from a recovery until the quorum next changes. An inventory and a salvage read it. The field comes last in the state, where 0.4.0 does not look.

**Tests.** `RebuiltRegistryTest.aRecoveredStreamThatRepairHadYetToGrowKeepsItsFactorThroughARebuildOrASalvage`.

**Cost.** Such a replica does not become a row until it has been grown, since a row finds its announced position at the very end of the state. That was not timed.

**What remains.** A stream that repair had grown only part of the way keeps that factor. If a wave had meanwhile told the stream to stay at factor 1, it is grown all the same, unless the export is from after the recovery.
