# Three kinds of restore kept no appends out

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** A restore with `--as` was killed, the stream took an append half way, and no restore could finish it. A salvage's restore was killed, and all 500 streams whose events had expired took an append at a position that they had used before. By reading, a restore into the backup's own cluster was not guarded either.

**Cause.** The guard is the cut. `Restore.recoveryOf` gave none to a stream with a new name, or with no saved event, although such a stream is created one position short of its stand-in. `RestoreCuts.keepAppendsOut` skipped the backup's own cluster, and could not raise the cut of a forced recovery.

**Fix.** Every stream that has anything to be stored gets a cut first. Under a new name it is lifted at the end, as for a salvage. From cluster version 5 on, a forced recovery gives way to a restore (`ForcedRecovery.restoringTo`).

**Tests.** `KilledRestoreTest.aStreamWithANewNameTakesAppendsOnlyOnceItIsWholeAndThenNeedsNoReset`, `StreamModesTest.aStreamThatWasRecoveredEmptyTakesNoAppendWhileItsOwnBackupFillsIt` and `FirstRecordTest`.

**Found in the fix.** An outside test, by a model, killed the restore of a second generation and ran that of the first again. It exited with 0, though the stream stayed half restored, since only the restore's `source` was compared and a later generation raises the `cut`. Such a restore now names the stream.

**Cost.** A restore with `--as` reads each stream's saved events twice, as other restores do, and changes each record once more. That was not timed.
