# A recovery on a standby let the mirror delete the only copy of events

**Found by** a reading of the mirror, by a model. The simulator then showed it, and so did an outside test on real processes.

**How it showed.** A forced recovery at the source gave up three events, which the standby kept. The standby's own stream was then recovered whole. The mirror deleted the three events, and named no problem. It did so too if it first saw the source's recovery after the standby's.

**Cause.** The note of the loss, and the last recovery of the source that the mirror has seen, are in the record's restore. A recovery moves that down the list of earlier ones, where the mirror did not look.

**Fix.** Before anything else, the mirror puts that restore back in the recovery's place (`StandbyNote.restoreOf`). Two special cases for recovered streams went with that. After three recoveries with no mirror in between the restore is forgotten, and any recovery of the source then counts as a new loss.

**Test.** `StandbyNotesTest.eventsThatTheSourceHasLostOutlastARecoveryOnTheStandby`.
