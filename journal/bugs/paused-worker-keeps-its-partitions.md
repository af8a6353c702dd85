# A paused TypeScript worker kept its partitions for a minute

**Found by.** An outside test of other systems' bug reports, by a model.

**How it showed.** The others took its partitions after 62 s, where the guide says about twelve.

**Cause.** Its node went on renewing the leases, and could not tell a pause from a slow handler.

**Fix.** The client tells the node that it sends heartbeats, and the node renews nothing while those are missing. A client that finds that it has been paused drops the items that have waited, acknowledges what it has handled, and reconnects. It also makes way for heartbeats between handlers that keep its thread busy.

My first design ended the worker after ten silent seconds. A lone worker whose handler blocks the thread for longer would then never have had an item acknowledged.

**Tests.** `FeedOverHttpTest.aCallerWhoseHeartbeatsStopLosesItsPartitions`, and a case in TypeScript's `retries.test.ts`.
