# Some restores left no entry in the audit trail

**Found by** an outside test of the operator's tools, by a model.

**What.** `backup restore --as` left no `backup.restore` entry. Neither did a restore into the backup's own cluster.

**Cause.** The entry was a side effect of marking the restored prefix, which those restores have no need to do.

**Fix.** A restore that marks nothing first sends `NoteRestore`, and stops if that fails. The request needs cluster version 5.

**Test.** `AuditTrailTest.aRestoreIntoItsOwnClusterIsRecordedUnderEitherName`.
