# Nodes did not hear of a confirmed reset

**Found by** an outside test of restores.

**How it showed.** Long after `stream confirm-reset --all`, a tail was told "lost" while the registry was down. And a backup or a salvage carried the old cut into the next cluster.

**Cause.** Only the registry heard of the confirmation. A node asked for it when a tail needed it, and took no answer for a no.

**Fix.** The command asks each stream's leader under the new epoch, which makes a majority store the record. A backup asks under the epoch that it has listed. A node that gets no answer from the registry sends such a tail elsewhere.

**Test.** The end of `AfterRestoreTest.streamsThatTheBackupLacksOrThatATailHasCreatedGetCuts`.

**Cost.** The command takes an election for each stream, and exits with 1 for one whose nodes are down.
