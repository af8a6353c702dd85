# One erasure by the TypeScript client was recorded many times

**Found by** an outside check of recorded requests against the promises, by a model.

**What.** With four answers lost, one call left five `$erased` events. Each counts towards a limit on the count.

**Cause.** The HTTP route gave each attempt a new id.

**Fix.** The client sends an `Idempotency-Key` header, and the node derives the id from it and the positions. A field of the body would be refused by a node of 0.4.0. An id from the positions alone would make a second call pass for a retry, and any writer could take it first.

**Test.** `ErasureApiTest.attemptsThatShareAKeyAreRecordedOnce`, and "the attempts at one erasure share a key" in `typescript/test/retries.test.ts`.
