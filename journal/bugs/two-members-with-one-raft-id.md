# Two registry members voted under one Raft id

**Found by.** The outside review of `90fe847`.

**What.** One of three members was suspended, and a second was replaced on another machine. The replacement took over the old Raft id, while the configuration kept the old address.
Nodes were sent to that address and found no leader. When the old machine booted again it voted under the same id, and pauses alone elected a leader that lacked committed records.

**Cause.** With two voters no leader can admit a new id, so a member could take its namesake's. Ids were compared without their addresses, and answers to a probe were keyed by name, which hid a namesake.

**Fix.** An id votes only at the address that the configuration gives it, and only in the process that this address leads to. When one of two voters has moved, the other appends a configuration
with a new id for it, in a new term and with no election (`Survey.votersAfterMove`). It is in every majority, so nothing can have been committed or elected without it. The model checks that step,
and fails if one of three voters takes it; it has no addresses. A predecessor that comes back no longer counts as its successor's answer to a survey.

Letting the borrowed id lead just long enough to replace itself was considered and dropped: the registry would pass through a single voter, and two processes could still hold the id meanwhile.

**Tests.** In `RejoiningTest`, `oneOfTwoVotersThatMovesGetsANewIdAndItsOldMachineNoVote`, `theOnlyMemberMovesWithItsDirectory` and `aCopyOfADirectoryDoesNotVoteWhileItsAddressLeadsToTheOriginal`, and three cases in `RejoinSurveyTest`.

**Cost.** Members have one new call and one new field between them. If two of three voters change their addresses at once, the registry now waits for the operator.
