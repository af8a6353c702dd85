# A restored stream whose events had all expired counted as deleted

**What.** Before the backup, an append that expected the stream to exist succeeded. After the restore it met a conflict, and one that expected no stream succeeded.

**Cause.** A stream exists while its record's first position is below its end. The restore set that position past the expired events, as a deletion does.

**Fix.** A backup keeps the record's own first position too. The restore begins such a stream one position lower, and imports an empty event there whose time is in 1970. The age limit hides it, and a change of limits records it as gone, just as for the events that it stands for.
The other way was an import that leaves a gap, which would have changed a rule of replication.

**Test.** `BackupTest.aStreamWhoseEventsHaveAllExpiredStillExists`.
