# One fault in a file cost a whole backup

**Found by** an outside test of backups.

**How it showed.** A bad sector, index or `source` stopped a restore. A backup built on data whose flush had failed, an export was empty after a power cut, and `--generation` mixed the days of parts.

**Cause.** Read errors ended the run, a second flush hid the failure of the first, an export was never flushed, and parts were matched by number alone.

**Fix.** Any failed read is damage to that file alone. A failed flush is final. `DurableFiles` writes exports too. Parts that are out of step are refused.

**Test.** `BackupDirectoryTest` and `ChangingStreamTest`.

**Cost.** Manifests and indexes have more fields. They come after all that 70ac8b2b reads, so the format keeps its number.
