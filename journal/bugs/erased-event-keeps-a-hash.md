# An erased event kept a hash of its data

**Found by.** The design of the wipe named it, and an outside test of erasing, by a model, found more such events.

**How it shows.** A stream keeps a 64-bit hash of the id and data of each event that created it, and of the first that a truncation keeps. That could confirm a guess at erased data.

**Cause.** The hash was taken once, before the erasure.

**Fix.** Before a wipe, and before it frees events, a replica reads those events again, and notes an erased one by its id alone. An event that is truncated without being erased keeps its hash: by the id alone, a new event that reuses the id would be taken for a retry and not stored.

**Test.** `WipedTimeTest.norTheHashOfAnErasedEventThatCreatedItsStreamAgain`.
