# A recovery waited for an event that grew no older

**Found by** a reading of [`ExpiryDoubt`](expired-event-returns-after-a-recovery.md).

**How it showed.** In the simulator, a directory's event was overdue by its stamp, and the doubt was said to end after the whole age limit. By reading, the command would wait in vain for up to four minutes, or show the event again under a limit of up to two seconds.

**Cause.** An event that was stored after its node's last report of the clock gets none of the time since, and a directory never reports again.

**Fix.** Such a doubt lasts until the recovery, so the command asks for `--on-age` at once.

**Tests.** `ExpiryDoubtTest.waitingDoesNotAgeAnEventThatADirectoryStoredAfterTheLastReportOfItsClock`. `SalvageTest.aRecoveryWaitsUntilItsCopyHidesAnEventThatMayHaveExpired` has the wait that does help.

**Cost.** None.
