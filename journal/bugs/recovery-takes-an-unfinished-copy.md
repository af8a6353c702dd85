# A recovery brought a stream back empty, unasked, from the copy that a move had just begun

**Found by.** A tester of the fixes to the statuses.

**How it showed.** A wave had planned streams at factor 1 when their node died and was retired. `stream recover --all --accept-data-loss` recovered half of them with no event, and others with one of six, and exited 0.
A later run with the node's intact directory did nothing, since they were no longer lost.

**Cause.** Any copy on a running node counted as a survivor, even that of a sync node which had been sent nothing yet. So the command never reached the question that `--empty-on` answers.

**Fix.** If the only copies are those of sync nodes that lack the move's joint mark, the stream stays lost, and the command says how much they hold. With `--empty-on` it goes on with them (`RecoveryPlan.restsOnUnfinishedCopies`).

A tester of that fix found the same with a member that had been down since the stream was created. Empty copies now count only if they are those of exactly half the quorum, which shows that nothing was acknowledged.
The next tester showed that more than half do not, since such a stream needs a recovery only because a member is unproven. That case was checked with real processes, and has no test.

**Tests.** `EmptySyncNodeTest`, and `RecoveryPlanTest.theCopyOfASyncNodeIsUnfinishedUntilItHasTheJointMark`.

**Cost.** Such a stream needs the option even if its sync node happens to hold everything.
