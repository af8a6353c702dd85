# A recovery gave up a damaged tail that a copy of an earlier ballot had intact

**How it showed.** It was a suspicion, which its developer confirmed with a test. The best copy ended with the mark of a new ballot, and its last events were damaged. Another copy had the same events intact, without that mark.
`stream recover` called the stream damaged, and `--on-damage keep_positions` kept no event at all.

**Cause.** There were two. A run of events counted as complete only if it ended in the best copy's last ballot, though a mark adds no event. And copies that end in different ballots were compared only by the commit point of the one that fills the hole.
A follower is often not told that its last event is committed, while the best copy's commit point shows that it has all of that follower's log.

**Fix.** `RecoveryPlan.agreement` compares the copies both ways, and takes one that has all the events of the best copy as reaching its end.

**Tests.** `RecoveryPlanTest.aDamagedTailIsFilledFromACopyOfAnEarlierBallot`. `RecoveryModelTest`, which looks for spliced histories, passed 3,000 seeds.

**Cost.** None. An event that neither commit point shows to be in both logs is still not used, since the later ballot may have replaced it (`butNotWithAnEventThatTheLaterBallotMayHaveReplaced`). `keep_events` keeps it.
