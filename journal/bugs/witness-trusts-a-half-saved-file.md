# A witness trusted a file whose flush had failed

**Found by** two outside readings of the code for old disks.

**How it showed.** The test leaves a newer statement in the first half of the file, restarts the witness, and later takes that half away, as a power cut would after a failed flush. The witness then knew position 1 of an owner for which it had confirmed 5.

**Cause.** The restarted process read the newer half from the page cache. The journal's statement was therefore no news, and the journal was recycled without another save.

**Fix.** If the halves differ at a start, any statement in the journal causes a save. Always saving was rejected, since a process's first save needs room on the disk.

**Test.** `WitnessJournalTest.aHalfWrittenFileIsSavedAgainBeforeTheJournalIsRecycled`.

**Cost.** None.
