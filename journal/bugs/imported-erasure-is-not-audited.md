# An imported erasure left no entry in the audit trail

**Found by** two outside tests, of backups and of the manual, by models.

**What.** A token that administers a prefix erased a live event by importing the record of an erasure, and the trail did not show it.

**Cause.** The audit asked `Append.isErasure`, which says which right a request needs, and is false for every import.

**Fix.** `Removal` looks at the events themselves. It leaves out only targets that the same request brings along without their content. It also covers a stream that a restore creates as deleted for good, which had the same gap.

**Test.** `AuditTrailTest.anImportedErasureIsRecorded`, `NativeAuditTest.anImportIsNotedForTheEventsWhoseContentItTakes` and `aStreamThatIsCreatedAsDeletedIsNoted`.
