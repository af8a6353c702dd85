# A deletion was told "done" though its condition had failed

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** With no fault. One caller deleted a stream on condition that it ended at 1. Another appended at 1 and then deleted it. About once in a hundred tries the first was told that it had succeeded,
so a job that archives and then deletes would believe that it had seen every event. Two deletions for good that expected the same position both succeeded, and a deletion for good named an end below an acknowledged append.

**Cause.** The client took any later record that stood as it wanted for its own work, and any "deleted" for the success of its deletion for good. [An earlier fix](two-deletions-both-succeed.md) had covered only "the stream exists".

**Fix.** The leader now says whether this very request made the record for every change that has a condition or deletes for good, and where the stream then ended (`Keeper.claims`).
Without that word, a conditional change succeeds only if the stream still ends where it expects, and a deletion for good never does (`RetainCall.isDoneIn`).
The simulator now requires that a conditional change succeeds at its position, that one deletion for good succeeds at most, and that it tells a true end.

**Tests.** `RetainTest.anotherCallersDeletionDoesNotMeetAConditionThatFailed` and `norDoesAnotherCallersDeletionForGood`; `ChangeInDoubtTest.aConditionalDeletionTakesNoCreditForAnothers` and `aDeletionForGoodTellsWhereTheStreamEnded`.
Two cases of `RetainTest` required success after a lost answer, which was the bug, and now require "unknown".

**Cost.** A deletion for good whose answer is lost ends "unknown", and repeating it is told "deleted". So does a conditional change whose answer is lost, if the stream has grown since.
