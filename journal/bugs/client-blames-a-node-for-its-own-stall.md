# A client blamed a node for its own stall

**Found by** runs on separate machines, at full size and at a twentieth.

**How it showed.** A hot stream's first appends were refused as "overloaded". The node had refused nothing, and its window was 8,192. The runner had just started, and was 1.6 s behind.

**Cause.** `Shedding` judged a queue by the age of its oldest call. That includes the time in which the client was connecting, or was too busy to send, and the judgement comes before the sending in each turn.

**Fix.** An overload begins only once the queue has also stood for ten ticks of an open connection. A stall counts as one tick.

**Test.** `OverloadTest.aBurstThatTheClientsOwnStallHasGatheredIsNotRefused`. It has not been run again on separate machines.
