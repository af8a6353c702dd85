# New content under an erased event's id was acknowledged and dropped

Found by an outside check of a record against the promises, by a model.

**How it showed.** A message was erased, and its writer appended a corrected one under the same id, expecting the stream's new end. It got 200 with the old position, and was stored nowhere.

**The cause.** An append that expects a later position than its ids have is a retry only if the content is the same. `EventBlock.hasSameContent` says that an erased event equals any other, which is right for a restore that compares a backup with its target, and wrong as proof of a retry.

**The fix.** Where only the content could show a retry and that has been erased, the append is "invalid". If it expects no stream after a deletion it is "unknown", because the true retry expects that too. The original append's own retry names its first position or none, and still gets its first answer.
We did not compare types and lengths, as the tester proposed: "my PIN is 1234" and "my PIN is XXXX" have the same.

**Tests.** `ReusedIdTest.isRefusedIfTheEarlierEventHasBeenErased` and `isNotAcknowledgedIfThatWasErasedAndDeletedAndItExpectsNoStream`.
