# A restore gave cuts only to the streams that it created

**Found by** an outside test of [the cuts of restored streams](restored-stream-forgets-its-past.md).

**How it showed.** A subscriber reconnected before the restore, which created its stream. After the restore it resumed beyond the backup's end, and missed three new events with no error. A stream that was newer than the backup had no cut either.

**Cause.** Only a new record could be given a recovery, and nothing knows the names of the streams that a backup lacks.

**Fix.** A restore of *epoch 1* can be added to any record that has had no recovery. Every copy continues that epoch, so no replica gives anything up, and the registry need not know that the stream is empty.
A restore from another cluster first marks its prefix. Until `confirm-reset --all`, each stream that is created there starts with such a restore and a cut at 0. The command gives the streams that it fills their cuts, and last gives one at 0 to those that are still empty. A tail that already waits beyond the cut ends as lost.

A high epoch, as restored streams have, would have told old SSE ids from new ones. But a new stream is documented to be in epoch 1, and conditional changes rely on that.

**Tests.** `AfterRestoreTest.streamsThatTheBackupLacksOrThatATailHasCreatedGetCuts`, two cases of `RecoveryCommandsTest`, and `model/restores.pml`.

**Cost.** Until the reset, a tail that resumes on a new stream from a bare position is told "lost" though it has lost nothing. A restore lists its prefix and asks each stream there for its end. Three requests are new, and wait for the third cluster version.

**Found in the fix.** An outside test showed that cutting the empty streams first ended a tail that waited within the saved events. It also showed that a stream which an import created got no cut.

At first all empty streams were cut last, so one that an application filled during the restore got no cut. Those that the backup lacks are now cut first (`AfterRestoreTest.aStreamThatTheBackupLacksGetsACutThoughItIsFilledWhileTheRestoreRuns`), which takes a second listing.

**What remains.** A tail that comes while the restore runs can be told "lost" needlessly. A stream that the backup lacks, and that has events before the restore begins, looks like one of the new cluster's own and gets no cut. Cutting all would tell the subscribers of unrelated streams "lost", and come too late for a tail that has already resumed.
