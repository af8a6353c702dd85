# A BatchAppend waited anew for each stream of a dead node

**Found by** a review of [the first fix](batch-append-waits-for-a-dead-stream.md).

**How it showed.** An append waited 10 s behind 22 MB for 220 streams that were down.

**Cause.** Each stream counted towards flow control for its own first 2 s.

**Fix.** Once one stream has stalled, 0.1 s is enough for the others. That raises the rate which a call can pass from 2 MiB a second to about 25.

**What cannot be fixed.** Once the waiting appends fill their memory, the call must be held back or [lose some](bulk-grpc-appends-were-shed.md).

**Test.** `StalledStreamTest.appendsToEverNewStreamsOfADeadNodeAreSoonPassed`.

**Cost.** That memory fills sooner.
