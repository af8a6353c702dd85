# A batch of audit notes was recorded twice

**Found by** a reading of the audit trail, by a model. A test of the registry's state machine then showed it.

**How it showed.** A node sends the batches that its earlier process has left, and then its own. If it is killed before it has rewritten its file, its next process sends them all again, and the trail had each erasure twice.

**Cause.** The registry remembered the last batch of only one process for each node.

**Fix.** From cluster version 5 it remembers the last 16 processes, at the end of the same row. Having the node wait for its file before it sends a new batch would have let a failing disk keep notes from the registry, and would not have stopped a late request of a dead process.

**Not found.** The same reading suspected that a batch can be dropped. It cannot: a note is answered only once the registry or the file has it, and a batch takes no note after it has been sent. So a file's batch that lacks a note of the sent one lacks only unanswered notes.

**Test.** `AuditTrailTest.aBatchThatComesAgainAfterThoseOfALaterProcessIsRecordedOnce`, in the module `registry`.
