# A backup and an export took a half-restored stream for a whole one

**Found by** a review of the design, by a model, at 23fa5ce3, and then reproduced on real processes.

**How it showed.** A restore was killed at 105 of 2,000 events. A backup of that cluster, its check and its restore all exited with 0, and so did an export and its import. Each copy then took an append at 105.

**Cause.** The mode was encoded in the two cuts of `ForcedRecovery`, and only the restore itself asked for it. See [the modes of a stream](../stream-modes.md).

**Fix.** `SavedStream.shortfall` and `Export` switch over `StreamMode`. A backup, a salvage and an export name the stream and exit with 1. The saved record already had the cuts, so `verify` and `restore` also name such a stream in a backup of 0.4.0. The restore carries the owed end along, so the copy stays shut until the original backup finishes it.

**Tests.** `StreamModesTest.onlyAHalfRestoredStreamIsNamedByABackupAnExportOrASalvageAndItsCopiesStayShut`.

**Cost.** A backup that runs during a restore into the same cluster exits with 1, and no prune deletes anything until a later run is whole.
