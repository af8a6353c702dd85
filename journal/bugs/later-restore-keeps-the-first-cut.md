# A restore on top of another kept the first one's cut

**Found by** outside tests of restores, a reading of their leads, and the model of generations.

**How it showed.**

- After a later generation or a complete salvage, tails between the two ends were told "lost". So were those of streams that only the salvage had.
- A later generation that damage cut short gave no cut after a reset, and a tail missed events with no error. The lead had suspected this of empty streams only.
- In the model, an unfinished restore was continued from a generation on the other side of a recovery, and a tail passed over a changed event.

**Cause.** The record took only a lower unconfirmed cut from a later restore, and only after its last event.

**Fix.** The cut is lowered before the first event is stored, and when damage stops the reading. Once all events are there, the record's restore is replaced by what a first restore of this backup would have recorded, in the same epoch. No copy is older than that epoch, so none is judged differently.
Raising only the number would be wrong if the old cluster had a recovery in between, so the backup's recoveries come with it. An unfinished restore is continued only from a backup with the same last recovery.

**Tests.** In `AfterRestoreTest`: `aLaterGenerationMovesTheCutOfTailsThatNameAnEpoch` and the three after it. `RecoveryCommandsTest.aRestoreGivesWayOnlyToOneOfItsOwnEpochAndAForcedRecoveryToNone`.

**Cost.** A later restore changes the record of each stream that has grown. The restore of a complete salvage asks each stream once more for its record. Neither was timed.

**What remains.** A stream that was recovered by force in the new cluster keeps that recovery's cut.
