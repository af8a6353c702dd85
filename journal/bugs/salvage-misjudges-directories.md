# A salvage trusted a copy from before a deletion, and asked for a disk that had been replaced

**Found by** an outside test of [the earlier fixes to salvage](salvage-exits-0-with-less.md).

**How it showed.** A directory was copied, and a stream at factor 1 was then deleted for good. A salvage from the copy exited with 0 and brought the stream back. And after a node had returned on an empty disk, a salvage from every directory exited with 1 for its former id.

**Cause.** Witnesses heard only of events, since the registry keeps deletions. A retirement was noted only by the node's witnesses and by the node that an operator had asked, and this one had neither.

**Fix.** A sole member states its journal's position to its witnesses after each change of retention. The first three nodes that are up note every retirement.
Making the new epoch's mark wait for witnesses was rejected, since reads would then wait for them too.

**Tests.** `LostRegistryTest.aCopyFromBeforeADeletionIsNamed` and `aDiskThatWasReplacedIsNotMissed`.

**Cost.** One flush on the witnesses for each such change. Its answer does not wait for that, so an old copy still passes if the whole cluster dies in that moment.
