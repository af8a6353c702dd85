# One wrong clock at a backup or a restore brought expired events back

**Found by** an outside test of the operator's tools, by a model, at 23fa5ce3.

**How it showed.** Events under a limit of 40 s were saved at 25 s and restored at 50 s. If the registry's clock or that of the backup's machine was an hour fast, the new cluster showed them. It did so too if the restore's clock or the new leader's was an hour slow.

**Cause.** Births go by the later of the two clocks, so that a slow one expires nothing early. A fast one then moves them into the future. The leader takes the earlier of its own clock and the restore's, for the same reason.

**Fix.** The manifest has both readings. If the later has still not come at the restore, that clock was the wrong one, and the restore moves the births back by the difference. If the births have yet to come by the earlier clock at the restore, the leader asks the registry's (`Ages.presentOfImport`).

**Tests.** `BackupClockTest.aRestoreTakesBackAFastClocksErrorOnlyWhileItsTimeHasNotCome` and `ImportTest.oneSlowClockBringsNoEventBackThatHasJustExpired`.

**Options.** The median of three clocks was proposed. But two of the three are often one machine's, and a slow machine would then outvote the right clock and lose events. Falling back to the stamps needs no format, but loses events that a slow clock stamped.

**What remains.** A restore that comes after the fast clock's time cannot tell it from the right one, and keeps events for longer by that clock's error. Likewise, a slow clock at the restore goes unnoticed for events that are older than its error. An export has no manifest, so the same holds of every import of one that was made under a fast clock.

**Later: refusing and warning.** Where a slow clock at a restore or an import is contradicted by both other clocks, neither choice is safe, since those two may be one machine's. So the leader now refuses the events of a stream that has an age limit, unless they have expired by either clock (`Appends.isAgeInDoubt`). The cost is that such a restore must be run again once the clock is right. The test is `ImportTest.anImportIsRefusedIfASlowClockWouldMakeOlderEventsYounger`.

A backup or an export is not refused, since a backup with doubtful ages is better than none. Nor is its restore, since nothing that the operator can then do would show which clock was right. All three warn if the two clocks were over 30 s apart.
