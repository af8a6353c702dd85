# An accepted drain left a wave, or itself, unable to end

**Found by.** The outside review of `90fe847`.

**What.** One of the three targets of a wave to factor 3 was drained, and the wave ran for ever. With three nodes and a move to factor 3 under way, it was the drain that never ended.

**Cause.** A drain was held only against the quorums of its own node's streams, and not against active waves or the quorums that moves were about to make.

**Fix.** A drain is refused if it would leave a wave, a move under way or another drain fewer nodes than its factor.

**Tests.** `WavesTest.aDrainIsRefusedIfAWaveWouldHaveTooFewNodesLeft` and `aDrainIsRefusedIfAMoveUnderWayWouldHaveTooFewNodesLeft`.

**Cost.** Such a drain has to wait until the wave has ended or been cancelled.
