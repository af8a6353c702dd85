# A retry after a restore brought a deleted event back

**Found by** an outside test of the documented caveats, at 70ac8b2b.

**How it showed.** An event was appended and deleted, and its stream was backed up and restored. A retry of the append, 8 s after the first attempt, was stored at the end.

**Cause.** A leader knows a retry by the deleted events that it keeps for four minutes. A backup has none of them.

**Options.** Only the last was built.

| option | why |
|---|---|
| The restore waits until the backup is four minutes old, as a recovery does | Every move between clusters would wait, for one truncated stream. |
| Restore the ids as empty events, and then truncate them | Readers would see them meanwhile, and an interrupted restore would leave them. Their number has no bound. |
| The record carries a Bloom filter of the ids | It has a fixed size. With few ids it holds only true retries, and with many it becomes the wait, for that stream alone. |

**Fix.** The leader gives a backup `GoneIds`, and a restore puts them in the record if they are under four minutes old. Until then, an append that they may hold is answered "unknown", unless it names the stream's end as its position.

**Test.** `BackupTest.aRetryDoesNotBringBackAnEventThatWasDeletedBeforeTheBackup`.

**Cost.** A busy stream with a count or a short age takes only conditional appends until its backup is four minutes old. By calculation, a new append is held with a chance of under one in a million at 10 ids, and one in four at 100. Such a record is 62 bytes longer.

**Salvages and new names.** At first these were left out, since the filter lives in a recovery and they record none. A salvage now gathers the ids by the events' times, and both record a restore with no cut if there are any. The test is `AfterRestoreTest.aRetryBringsNothingBackAfterASalvageOrUnderANewName`.

**Backups without the ids.** Neither a leader nor a command of 70ac8b2b gathers any, and nor does a backup that cannot read the stream. Such an entry now counts as holding every id, unless the stream has lost no event or its first kept event is over four minutes old.
No manifest says when its run ended, so the wait counts from that file's own time, and a fresh copy of it starts the wait again. The test is `ReleasedBackupTest.aRetryBringsNothingBackFromABackupOfThatReleasesNodes`.

**Wrong clocks.** The restore compared the filter's time with its own clock, and the new nodes with theirs, so any clock that was wrong by minutes ended the protection early. `RestoreClocks` now takes the filter's age by the slower of its own clock and the cluster's, counts one from the future as new, and writes its time as the cluster will read it. A leader holds an append if its own clock or the registry's says so. The tests are `RestoreClocksTest` and `ImportTest.aLeaderWithAWrongClockStillKnowsTheRetryOfAnEventThatWasGoneBeforeTheBackup`.
A timer cannot replace that: the two clusters share none, so every restore would have to hold a busy stream's appends for four minutes, however old its backup.

**What remains.** Two wrong clocks can still end the protection early. A salvage gathers ids by the events' times, and so misses those that a slow clock stamped.
