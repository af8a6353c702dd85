# A salvage trusted a copy from before a deletion, and asked for a disk that had been replaced

**Found by** an outside test of [the earlier fixes to salvage](salvage-exits-0-with-less.md).

**How it showed.** A directory was copied, and a stream at factor 1 was then deleted for good. A salvage from the copy exited with 0 and brought the stream back. And after a node had returned on an empty disk, a salvage from every directory exited with 1 for its former id.

**Cause.** Witnesses heard only of events, since the registry keeps deletions. A retirement was noted only by the node's witnesses and by the node that an operator had asked, and this one had neither.

**Fix of the second.** The first three nodes that are up note every retirement. Its test is `LostRegistryTest.aDiskThatWasReplacedIsNotMissed`. It costs each of them a question to the registry.

**A failed fix of the first.** We had a sole member state its journal's position to its witnesses after each change of retention, and the salvage then named the copy. But a running cluster uses the same evidence.
A node that was rolled back to just before a deletion was now retired and its streams lost, though it had every event and the registry had the deletion. Two cases of `RetentionTest` showed that, so the change was taken back.

**Fix of the first.** The position goes into a statement of its own, under another shard number and in the place of the serial, where only a salvage reads it. Witnesses store it like any other, so no format changes. It is repeated until each has answered.
The deletion does not wait for it, so a loss of the whole cluster within a flush or two of the answer can still hide it. It waits for the third cluster version, and costs each witness a flush. The test is `LostRegistryTest.aCopyFromBeforeADeletionIsNamed`.
