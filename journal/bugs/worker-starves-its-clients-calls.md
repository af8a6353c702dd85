# A TypeScript worker starved its client's other calls

**Found by** an outside test of the clients, by a model. The fault was never released.

**How it showed.** A token had a limit of 10 requests a second, and its client had a worker of a feed with 150 events a second. All 20 appends of that client failed as `rate_limited`.

**Cause.** A worker's acknowledgements pass while the client holds its calls back, since a limit of bytes never refuses them. When the limit of requests refused one, it was repeated within 20 ms, and each refusal held the other calls back for another second.

**Fix.** An acknowledgement that is refused waits for as long as its own answer asks.

**Cost.** Such a worker acknowledges up to a second later.

**Test.** "an acknowledgement that is over the limit waits for as long as the node asks", in `typescript/test/retries.test.ts`. It fails without the fix.
