# A recovery could splice two histories where a commit came later than its ballot

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** In a random model of five members, not on a cluster. It is figure 8 of the Raft paper. A first leader writes events that reach nobody, a second writes others at the same positions, and a third commits the first one's.
A member that is catching up has been sent just those, and knows them to be committed. If a forced recovery went on with the second leader's copy, that member's copy passed for a prefix of it.
It could fill a hole with events of the other history, bring them back in a second recovery, or mend the heir with them.

**Cause.** Copies were compared on the rule that a leader has all that was committed in earlier ballots. But a commit point names the ballot that wrote the entry, which need not be the one that committed it.

**Fix.** Unless a copy's commit point is in the other log's last ballot, the two are taken to agree only as far as both have committed (`Lineage.agreement`).

**Tests.** `RecoveryPlanTest.whatWasCommittedOnlyAfterTheChosenBallotDoesNotComeBack` and `norIsItSplicedIntoTheTailThatItReplaced`, and `RecoveryModelTest`, which found it at seed 948.

**Cost.** A second recovery cannot use events of an older ballot that the first one's copy held without knowing them to be committed. Holes are filled as before, since only committed events are sealed,
except in a restored copy that has never been led: that has no certain commit point, and only a copy that ends in its ballot can fill them.
