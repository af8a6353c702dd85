# A backup built on generations that had been called unneeded

**Found by** `BackupTest`, after the fix for [a forgotten stream](backup-forgets-an-unreadable-stream.md). It was never released.

**How it showed.** A full generation's data file was deleted. The next run copied nothing, and named the files of the generations before the full one, which `verify` had said could be deleted.

**Cause.** `EarlierStreams` had learnt to look behind the last finished generation, for the last copy of a stream that cannot be read. It also offered what it found there as the entry to go on from.

**Fix.** An entry from before the last finished generation is kept only if the stream cannot be read. Otherwise the stream is copied afresh.

**Test.** `BackupTest.aLaterGenerationCopiesOnlyWhatIsNewAndKeepsDeletions`.

**Cost.** After damage to the last generation, the next run copies those streams whole.
