# A retry after a restore revived an event that had overtaken the backup

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** Streams that keep one event were written during a paced backup. After the restore, 81 and 91 retries on 100 streams were stored again.

**Cause.** The ids of gone events came from the first survey. An event that a limit took between that and the read was neither saved nor among them.

**Fix.** If the read has skipped events, the ids come from the closing survey.

**Tests.** `ChangingStreamTest.eventsThatOvertakeTheBackupAreAmongItsGoneIds`.
