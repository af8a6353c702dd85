# Vouching for a registry member could overwrite the newest copy

**Found by.** The outside review of `90fe847`.

**What.** Two members were started on their newest directories with `--trust-this-directory`, beside a third on an old copy that had reached a higher term. They followed it, and lost their records.
The other way round, two old copies that were vouched for elected one of themselves, although the third member answered with a longer log. Streams that had been created were gone.

**Cause.** A member that was vouched for began to vote at once. That skipped the comparison with the members that did answer, and the check that the log to follow holds what this member knew to be committed.

**Fix.** The operator's word now stands in only for the members that do not answer. Once a majority answers, the member takes its floor from those, checks its mark against the best log, and copies what it lacks before it votes.
The model does not cover the operator's word.

**Tests.** In `OldCopiesTest`, `twoOldCopiesThatAreVouchedForElectNobodyOverAMemberThatAnswers` and the vouched case of `theNewestDirectoriesAreNotOverwrittenByAnOldOneWithAHigherTermThatNobodyHasExposed`.

**Cost.** A member that is vouched for waits for one round of probes, and for the copy.

**Later.** A newer member that ran out of reach [could still be overwritten](vouched-copies-overwrite-a-running-member.md).
