# A limit that had been lifted, with an answer, landed afterwards

**Found by.** The outside review of `90fe847`.

**What.** With the registry paused, "keep the last event" ended "unknown". The operator took it back with "keep everything", which was answered at once. When the registry went on, the first change landed and deleted the events.

**Cause.** The client answered a change that the record already met without asking for a new epoch. Only a new epoch shuts out an attempt that is still on its way.

**Fix.** Every change is proposed, and is answered only from a later epoch than the one that it first saw (`RetainCall`). The simulator now checks that nothing which ended before an answered change lands after it.

**Test.** `ChangeInDoubtTest.aRetractionIsNotAnsweredWhileTheLimitIsStillOnItsWay`.

**Cost.** A change that changes nothing now needs the registry, costs it a write, and restarts a move that is under way. On a stream that does not exist, it makes a record.

**A hole in the first fix.** Deleting all of an empty stream counted as a mere question, and was answered without a new epoch, so an earlier change could still land after it. Seed 9208566 found it, and
`ChangeInDoubtTest.deletingAllOfAnEmptyStreamTakesANewEpochToo` shows it. The [same hole](first-limit-lands-after-a-deletion.md) was left for a stream with no record.
