# A paused rebalance kept repair from spreading zones

Found by an outside test of the core, by a model.

Streams that were made while a zone restarted had two copies in another zone. Repair left them so for as long as a rebalance was paused, so the loss of that zone would have taken their majority.

Repair stands back for a rebalance, since the two would undo each other's moves. But it went by "active", and a paused wave is active and moves nothing. From cluster version 5 it stands back only for one that runs. This is the mistake of [the cancelled wave](cancelled-wave-takes-the-owed-factor.md) again: a wave that is not moving must not speak for a stream. Those two were the only places where repair asks a wave.

**Test.** `ZonesTest.aPausedRebalanceDoesNotKeepRepairFromSpreadingAStream`.
