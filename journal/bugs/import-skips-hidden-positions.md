# A restore or an import skipped events at positions that were hidden

**Found by** an outside test of the fix for [a restore that changed another stream](restore-changes-another-stream.md). It was never released.

**How it showed.** The target had 20 other events that had expired and been freed. Both commands exited with 0, left out 20 of 25 young events, and added the other five. A file that lay wholly below what a count hid was "imported" too.

**Cause.** `TargetStream` passed over every position that it could not read, so that a longer import could go on after the first events had gone.

**Fix.** A position that the age limit has taken is passed over only if that limit would take the command's own event too. An import whose stream has gone beyond the file must have found one of its events there, as a restore already had to.

**Tests.** `BackupTest.youngEventsAreNotTakenForThoseThatHaveExpiredInTheirPlace` and `ExportImportTest.soAreThoseWhosePositionsACountHides`.

**Cost.** Repeating an import exits with 1 once the stream has gone on and freed all of its events.
