# A prune deleted the last copy of events that a recovery gave up

**Found by.** A reading of the code, by a model. The tests came with the fix, and were not run without it.

**How it showed.** A forced recovery gave up events that a backup had saved. `backup create --full` and `backup prune`, as a schedule would run them, both exited with 0, and the events were gone. An ordinary run printed a note, and a full one did not.

**Cause.** A prune asked only which files the last generation needs. Nor could it have told a recovery from a truncation, since [the record had one position for both](expiry-is-announced-as-a-truncation.md).

**Fix.** Before it deletes anything, a prune compares the generations that would go with the oldest that stays and with the last (`LostEvents`). If a stream has been recovered in between, and lacks a saved event that no truncation, deletion or limit has taken, the prune deletes nothing and names the stream. `--accept-data-loss` overrules that. Whether the end survived is judged by the last saved event itself, since a recovery's cut is often lower than what it kept. A backup with no recovered stream costs one more pass over the last index.

Carrying the events forward into each generation was the other option. An entry is one history without gaps, so that cannot hold a lost end, and a restore would have brought back events that the cluster had declared gone.

**Limits.** A recovery below cluster version 5 records lost first events as truncated, and a prune believes that. Events that expired under a limit which was lifted later count as lost, if the stream was also recovered.

**Tests.** `FlakyBucketTest.aPruneSparesTheLastCopyOfEventsThatARecoveryGaveUp` and `aRecoveryThatLostNothingButWhatWasToGoStopsNoPrune`.

**Found in the fix.** An outside test of the operator's tools, by a model, showed that a prune still deleted such events if an incremental generation from before the recovery stayed. That generation's entry counted as a copy, although it only pointed into the deleted one. The comparison is now with the oldest generation that stays whole, and covers all before it. The test is `FlakyBucketTest.anEntryThatOnlyPointsIntoAnEarlierGenerationIsNoCopy`.
