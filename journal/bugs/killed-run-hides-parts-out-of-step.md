# A restore mixed the parts of different runs

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** One part missed a run, and the other was killed in the next. `--generation 2` then restored streams of two runs.

**Cause.** The check compared the times at which generations began, and only a manifest had that.

**Fix.** A run's claim has the time too. The check also counts from how far apart the parts began the time before, since a run that is killed and started again may begin late.

**Tests.** `BackupDirectoryTest.aRunThatWasKilledShowsThatThePartsAreOutOfStep`.

**What remains.** Runs have no common id, so this goes by times of day. If the second part's next run has not even begun, nothing shows that the first is a run ahead.
