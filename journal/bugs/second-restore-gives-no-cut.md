# A later generation got no cut once a reset had been confirmed

**Found by** an outside test of restores.

**How it showed.** A standby cluster got one generation and `confirm-reset`, and after the disaster the next. That restore said that tails from beyond its end would be told "lost". One was not, and missed two events.

**Cause.** A restore gave a cut only to a record that had no recovery, and the first restore counts as one.

**Fix.** Every stream that another cluster's backup continues, or finds at its end or empty, awaits a reset again. Its recovery is otherwise left as it is, since its copies go by that.

**Tests.** `AfterRestoreTest.aLaterGenerationGivesCutsAgainAfterAReset` and `RecoveryCommandsTest.aLateRestoreUndoesNeitherAResetNorARecovery`.

**Cost.** Each restore after a reset changes those records, and needs another reset, even if it only repeats the last.

**Found in the fix.** An outside test showed that the later generation's [ids of gone events](retry-after-a-restore-revives-an-event.md) were dropped, so a retry brought an expired event back. The record now takes them too.

**Later.** [The rest of the first restore outlived the second too](later-restore-keeps-the-first-cut.md).
