# A node rewrote the directory of an older version, and then refused it

**Found by.** A tester of the operator's tools.

**How it showed.** This version was started on a node's directory from `90fe847`. It replayed the journal, spilled tables and replaced the manifests, and then exited because the registry was another cluster's. No data was lost.

**Cause.** The directory's format was still called 3, though the journal had gained new kinds of change. An older version would have taken those for damage.

**Fix.** The format is now 4, and any other is refused before anything is read or written.

**Test.** `StorageEngineTest.aDirectoryOfAnEarlierFormatIsRefusedButNotCalledDamaged`.

**Cost.** No node directory of an earlier build opens. A start on a directory of this version that is refused may still have moved what it replayed from the journal to tables.
