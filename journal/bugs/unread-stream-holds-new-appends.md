# A restored stream that its backup could not read took no appends for four minutes

**Found by** a rerun of the script `restore-omits-an-emptied-stream`. [The fix for retries after a restore](retry-after-a-restore-revives-an-event.md) had caused it.

**How it showed.** One generation saved an emptied stream, and the next could not reach its node. After the restore, every append with no position ended "unknown" for 235 s.

**Cause.** An entry that could not be read counted as having lost any id, though it goes back to an earlier entry that has the ids.

**Fix.** It keeps that entry's ids, unless more has been deleted since.

**Test.** `AfterRestoreTest.aStreamThatTheLastGenerationCouldNotReadHoldsOnlyTrueRetries`.

**Cost.** None.
