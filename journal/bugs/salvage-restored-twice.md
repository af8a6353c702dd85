# A salvage that was restored a second time gave no cuts

**Found by** a reading of the leads that an outside test of backups had left.

**How it showed.** A complete salvage was restored, and that cluster took events. The same salvage was then restored into another cluster. A tail resumed there from beyond the salvage's end, and was not told "lost".

**Cause.** A complete salvage counted as the end of its history for ever. That holds only until a cluster goes on from it.

**Fix.** A restore first notes its cluster in the generation's directory. If another is noted, or the note cannot be written, the salvage is restored with cuts, like any backup.
Giving every salvage cuts would need no note. But the manual of 70ac8b2b has no reset after one, so its subscribers would be told "lost".

**Test.** `AfterRestoreTest.aSalvageGetsCutsInASecondClusterSinceTheFirstMayHaveGoneOn`.

**Cost.** A restore writes an empty file into a salvage. One from a read-only directory needs `confirm-reset --all`.

**What remains.** A copy that was made before the first restore lacks the note, and so does a salvage that 70ac8b2b restored.
