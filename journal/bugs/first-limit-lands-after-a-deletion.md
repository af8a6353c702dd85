# A first limit could land after a later deletion had been answered

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** "Keep the last event" was asked of a stream that did not exist, and ended "unknown". The stream was then deleted, with an answer. The first attempt arrived afterwards, created the stream and set the limit, which took later events.

**Cause.** Only a new epoch shuts out an attempt that is still on its way, and three changes were answered without one: a deletion of a stream that has no record, a truncation before position 0, and a gRPC Delete of a stream that has no events.

**Fix.** A question is now told from a change by a field, not by whether it would change anything (`RetentionChange.onlyAsks`). Every change takes a new epoch, and creates the record if there is none. The simulator's rule that nothing lands after an answered change now covers the truncation too.

**Tests.** `ChangeInDoubtTest.aFirstLimitThatEndedUnknownDoesNotLandAfterADeletion` and `StreamsTest.deletingAStreamThatDoesNotExistTakesANewEpoch`.

**Cost.** Deleting a stream that never existed leaves a record of it. A read still finds no such stream, but a description of it succeeds. A truncation before 0 needs the admin right and the registry, like any other.
