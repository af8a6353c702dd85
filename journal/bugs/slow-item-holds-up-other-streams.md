# One slow item held up a TypeScript worker's other streams

**Found by.** An outside test of other systems' bug reports, by a model.

**How it showed.** While a handler took 25 s over one item, every other stream got one more item and then waited.

**Cause.** Acknowledgements were only cumulative, and a stream's next item waits for that of its last.

**Fix.** An acknowledgement may name later items too, and the TypeScript client does so at nodes that take it. The limit of 60 s now goes by the oldest item, as it did in effect before.

**Tests.** `FeedOverHttpTest.aStreamGoesOnOnceItsOwnItemIsAcknowledged`, and a case in TypeScript's `retries.test.ts`.
