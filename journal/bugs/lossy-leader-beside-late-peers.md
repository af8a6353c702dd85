# A leader that lost packets kept its stream while its peers were often late

**Found by** [a check of the promises](../last-check-of-the-growth-round.md) on full cores, which inferred the cause. It has now been reproduced in the simulator.

**How it showed.** A leader lost 15% of its packets, and kept its stream for 30 s. In the simulator, its peers stand still for 170 ms every seven seconds, and it kept the stream for good.

**Cause.** A node holds a link's stalls against itself only if the peer calls itself sound. A peer that had been late did not do so for ten seconds, since it might have caused a stall that was still remembered.

**Fix.** A node now excuses a link's stalls when the peer says that it is not sound, so the peer need say that for only two seconds. A node that has been found lossy stays so while its peers are late.

**What is left.** Excusing discards true stalls too, so in that test the verdict takes 20 s. We had hoped for 15, and the test allows 30. Peers that are late every few seconds still prevent it. It has not been run on real processes.

**Test.** `LossyNodeTest.notEvenIfItsPeersStandStillEveryFewSeconds`.

**Cost.** The shorter time applies from cluster version 5 on, since 0.4.0 excuses nothing.
