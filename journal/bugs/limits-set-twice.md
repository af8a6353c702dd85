# One change of limits took effect twice, and undid a later one

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** A caller set a count of 2. The change was made, but its answer was lost, and the node that relayed the call was paused. A second caller lifted the limit and appended ten events.
The first call then woke, set its count again, deleted nine events, and was answered with success.

**Cause.** The client repeats a change until the record shows it. It saw that epochs had gone by, and that its limits might have been among them, but used that only to judge a later conflict.

**Fix.** A change of limits that has an attempt in doubt, and finds the record more than one epoch further on with other limits, ends "unknown" (`RetainCall`).
A leader that has proposed the change answers "unknown" in the same case, which puts the attempt in doubt (`Keeper.mayHaveBeenReplaced`). Truncations only ever rise, so repeating them was always safe.

**Tests.** `RetainTest.limitsThatMayHaveBeenInForceAreNotSetAgainOverLaterOnes`, and `ChangeInDoubtTest.limitsWhoseAnswerIsLostAreNotSetAgainOverLaterOnes`.
The leader's half was found by reading, and 400 racing calls in the simulator did not reach it. `ChangeInDoubtTest.aLeaderSaysUnknownOfLimitsThatWereReplacedBeforeItCouldAnswer` does, by holding up an answer and a round.

**Cost.** Some changes of limits that lose an answer during a move end "unknown", where they used to succeed.
