# A recovery filled a hole from an excluded copy

**Found by.** A reading of the design of exclusions, and then an outside test on real processes.

**How it showed.** After a false vouch, a stream had other events at positions that the excluded member held. Its disks then died, but for one directory with one damaged event. A recovery from that and the excluded member's directory exited with 0, and 19 of its 31 events were those of the other history.

**Cause.** `HoleFiller` took two logs to agree up to the lower of their commit points. After a false vouch, both histories are committed.

**Fix.** Copies of different epochs are compared where their readable stretches begin and end, by the event's id and time. If the registry says that an exclusion may lie between them, they agree only as far as they were seen to. `backup salvage` has no registry to ask, so there the agreement ends only at a difference that was seen.

**Not chosen.** Skipping every excluded copy would be simpler. But nearly every vouch is true, and that copy may then be the only one that can mend the hole.

**Cost.** A recovery reads up to four more pieces for each pair of stretches. A copy from before an exclusion no longer fills a hole that reaches to its own end, since no event is left to compare.

**The salvage, later.** It could still join two histories if they parted inside a hole, and the excluded copy ended exactly where that hole did. But each node that stays notes in its identity whom it has gone on without. If any copy of a stream is on such a node, a salvage now applies the rule of a recovery. Applying it to every stream would have given up the last events of any that had merely moved, and was damaged at its end. The test is `RecoveryPlanTest.aSalvageJoinsNoTwoHistoriesAtAHole`. It was not run on real directories.

**Test.** `RecoveryPlanTest.anExcludedCopyFillsAHoleOnlyWithTheStreamsOwnEvents`.
