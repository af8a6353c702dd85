# A retry after a second restore brought a gone event back

**Found by** a reading of [the fix for later generations](second-restore-gives-no-cut.md).

**How it showed.** A complete salvage was restored on top of a backup, and the retry of an expired event was stored. So was that of a deleted event, once its freshly restored stream had been recovered by force.

**Cause.** A stream that existed took a backup's `GoneIds` only together with a cut. Only a restore has room for them, and a leader looked only at the record's last recovery.

**Fix.** Salvages and new names pass them on too, and a leader looks at every recovery that the record remembers. If the last is a forced one, the command ends only once the ids are too old to be retried.
Putting them among its earlier recoveries would spare the wait, but a record remembers only three, so the wait would still be needed.

**Tests.** In `AfterRestoreTest`: `aCompleteSalvageOnTopOfARestoreLiftsItsCutsAndPassesOnItsIds` and the two after it.

**Cost.** The restore of a fresh backup onto a recovered stream may take up to four minutes more. The wait protects only applications that keep away until it ends, as the manual asks.
