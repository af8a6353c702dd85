# A TypeScript handler that blocked for a second or two was repeated for ever

**Found by** an outside test of the clients, by a model. The fault was never released.

**How it showed.** On a secured cluster, a handler blocked its thread for 1.5 s for each item. It was given the same 7 of 20 streams again and again, and nothing was ever acknowledged.

**Cause.** A worker yields one turn of the event loop between such items, and an acknowledgement on a new TLS connection needs three or four. So its 2.5 s of patience ran out twice, and the session ended with nothing acknowledged.

**Fix.** The patience of a worker's requests counts only the time in which the thread was idle. A worker whose request has been out for 8 s still begins no more items, so it does not go on with partitions that it may have lost.

**Cost.** A worker whose thread is always busy leaves a frozen node after 20 s, where an idle one does after 7.

**Test.** "an acknowledgement is not given up for the time that handlers have kept the thread", in `typescript/test/retries.test.ts`, which fails without the fix. The outside test's script passes with blocks of 0.9, 1.5 and 3 s, and no item is repeated.
