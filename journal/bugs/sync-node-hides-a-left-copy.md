# A left copy was forgotten when its node became a sync node of that stream

**Found by.** A review of the [fix to retirement](retirement-gives-up-a-left-copy.md), and then the simulator.

**How it showed.** A stream at factor 1 had moved from a to b, whose copy was damaged. A plan listed a again, and b was stopped cleanly before it had read the stream back. Node a had the only readable copy, and was retired without force.

**Cause.** The registry dropped its note of a left copy as soon as the record listed the node. But a sync node keeps that copy until the quorum has confirmed its own.

**Fix.** The note stays until the node reports that it has freed the copy, or becomes a member of the quorum. `node retire` and `safe-to-restart` count it meanwhile. An abort renews it, so that a late report does not cover a newer copy.

**Tests.** `LeftCopyRetirementTest.norIsItGivenUpBecauseItsNodeIsASyncNodeAgain` and `RetirementTest.aLeftCopyCountsWhileItsNodeIsASyncNodeAgain`. The model does not cover the operator's commands.
The simulator excuses the left copies of a lost or damaged stream from being dropped, and now does so on its sync nodes too.

**Cost.** A sync node that dies with such a copy can need `--force`. `safe-to-restart` may count such a stream twice. No format changed.
