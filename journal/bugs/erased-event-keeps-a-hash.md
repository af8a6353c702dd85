# An erased event kept a hash of its data

**Found by.** The design of the wipe named it, and an outside test of erasing, by a model, found more such events.

**How it shows.** A stream keeps a 64-bit hash of the id and data of each event that created it, and of the first that a truncation keeps. That could confirm a guess at erased data.

**Cause.** The hash was taken once, before the erasure.

**Fix.** Before a wipe, and before it frees events, a replica reads those events again, and notes an erased one by its id alone. An event that is truncated without being erased keeps its hash: by the id alone, a new event that reuses the id would be taken for a retry and not stored.

**Test.** `WipedTimeTest.norTheHashOfAnErasedEventThatCreatedItsStreamAgain`.

**A stream that was deleted for good** kept its hashes too, although nothing can create it again. A replica now drops them when it learns of the deletion. The test is `WipedTimeTest.norAnyHashOfAStreamThatIsDeletedForGood`. A stream that 0.4.0 deleted keeps them.

**Why any other stream must keep them.** A late retry of the append that created the stream must not create it again, and a new event with the same id and other data must be stored. A node that does both answers differently for the true data and for a wrong guess. So anyone with its files can run it on a guess, whatever those files hold.

| option | verdict |
|---|---|
| A keyed hash | The node needs the key, so it is in the same files. |
| A shorter hash | It still confirms a guess among a few likely values, and turns away one new event in so many for good. |
| A hash of the id, or of the id, the type and the length | An application that derives ids from its entity could never create the stream again. That is a fault of plain use. |
| No hash after a wipe | It brings back [the retry that revives deleted content](late-no-stream-retry-recreates.md), which shows all of the data. |

Erasing the event first is the user's way to choose the third. `WipeIssues` shows what is left.
