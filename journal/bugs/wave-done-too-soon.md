# A wave was done while its streams had one copy or two

**Found by.** The outside review of `90fe847`.

**What.** A wave to factor 3 said "done" at once when an overlapping wave was started, though that one was then cancelled. It also said so while its streams still listed a retired node.

**Cause.** A wave counted only the streams that it had yet to move itself, and took all others to have reached its goal. The goal was a number of members, whether or not they were retired.

**Fix.** A wave now counts all its streams by shape, in three groups: those it must move, those that a later wave has taken over short of the goal, and those at the goal. It runs on while any of the last lists a retired node.
It ends as `overruled`, with a number and a non-zero exit from `--watch`, if any of the second are left.

**Tests.** `WavesTest.aWaveIsNotDoneBecauseADuplicateTookItsStreamsAndWasCancelled` and `aWaveIsNotDoneWhileAStreamCountsARetiredNode`. The model does not cover waves.

**Cost.** A wave has one more final state, and two more counters in the registry. One whose streams cannot be repaired for want of nodes keeps running, and says so.

**Later.** A drain still said "done" if a node was retired after a stream had been moved to it. A drain now notes the nodes that are retired while it is active, and waits until no stream lists one
(`WavesTest.aDrainIsNotDoneWhileAStreamThatHasLeftCountsARetiredNode`). It cannot tell its own streams from others on those nodes, so it waits for their repair too.

**A bug that this caused.** Of two overlapping waves to the same factor, the earlier ended as `overruled` if it was a moment quicker than the later, which then brought every stream to the goal. `WorkloadTest` failed on that once.
It now waits while such a wave is running (`WavesTest.aWaveWaitsForALaterOneThatTakesItsStreamsToTheSameGoal`).
