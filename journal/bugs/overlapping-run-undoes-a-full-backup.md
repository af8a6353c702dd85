# A run that overlapped a full one kept erased content from the prune

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** In a bucket, a scheduled run began during `create --full` and ended after it. Both exited with 0, and so did `prune`, but the erased content stayed.

**Cause.** The later run built on the generations before the full one, and so did every run after it.

**Fix.** Such a run gives up at its end. No run goes on from an interrupted one's entry that needs older files than the last finished generation does. The two runs can still finish at the same moment, and 0.4.0 may have left such generations, so a prune also fails if the last generation builds on any before a full one.

**Tests.** `FlakyBucketTest.aRunThatOverlapsAFullOneKeepsNoEarlierGenerationFromThePrune` and `aPruneFailsIfTheLastGenerationBuildsOnThoseBeforeAFullOne`.

**Cost.** The overlapping run exits with 1, and the next one copies its new events again.
