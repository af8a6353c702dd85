# A recovery brought a stream back empty, unasked, from the copy that a move had just begun

**Found by.** A tester of the fixes to the statuses.

**How it showed.** A wave had planned streams at factor 1 when their node died and was retired. `stream recover --all --accept-data-loss` recovered half of them with no event, and others with one of six, and exited 0.
A later run with the node's intact directory did nothing, since they were no longer lost.

**Cause.** Any copy on a running node counted as a survivor, even that of a sync node which had been sent nothing yet. So the command never reached the question that `--empty-on` answers.

**Fix.** If the only copies are those of sync nodes that lack the move's joint mark, the stream stays lost, and the command says how much they hold. With `--empty-on` it goes on with them (`RecoveryPlan.restsOnUnfinishedCopies`).

A tester of that fix found the same with a member that had been down since the stream was created. Empty copies then counted only if they were those of half the quorum or more, which seemed to show that nothing was acknowledged.
The next tester showed that more than half do not, since such a stream needs a recovery only because a member is unproven.
A third showed that exactly half do not either: at factor 2, the survivor had come back on a disk from before the first event, and the only node that could have shown that was retired.
Empty copies now never count, however many there are. Asking whether the survivor is proven would not do, since a member stops waiting for a peer once that is retired.

A tester who attacked the operator's tools then showed that the part which an aborted move leaves was taken unasked, and so was the directory of a sync node. 216 of 240 events were lost, though the owner's directory was intact.
A copy that a record has left out now counts only if it ends in that move's joint ballot. A directory is known for a sync node's by its identity, of which the registry's status gives a fingerprint, or because it follows the sole member of a stream at factor 1.

Above factor 1 that left two holes, and each brought a stream back with 3 of its 100 events, unasked. One was a sync node's directory whose identity is damaged, which a reviewer found.
The other was that of a sync node which died before its move was aborted, so that the registry's record no longer named it. A directory is now judged by the record that it holds itself.
If that shows a move whose joint mark it lacks, it counts only if its identity shows that it was no sync node's (`OldDirectory.mayBeOfSyncNode`).

**Tests.** `EmptySyncNodeTest`, `SalvageTest.theDirectoryOfASyncNodeIsNotTakenForAMembersAtFactorTwo` and the test after it among the system tests, and `RecoveryPlanTest.theCopyOfASyncNodeIsUnfinishedUntilItHasTheJointMark`.

**Cost.** Such a stream needs the option even if its sync node happens to hold everything. So does a lost stream that never had an event, and one above factor 1 that was being moved, if all that is left is a member's directory with a damaged identity.
