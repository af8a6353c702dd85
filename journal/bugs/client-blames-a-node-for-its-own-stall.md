# A client blamed a node for its own stall

**Found by** runs on separate machines, at full size and at a twentieth.

**How it showed.** A hot stream's first appends were refused as "overloaded". The node had refused nothing, and its window was 8,192. The runner had just started, and was 1.6 s behind.

**Cause.** `Shedding` judged a queue by the age of its oldest call. That includes the time in which the client was connecting, or was too busy to send, and the judgement comes before the sending in each turn.

**Fix.** An overload begins only once the queue has also stood for ten ticks of an open connection. A stall counts as one tick.

**Test.** `OverloadTest.aBurstThatTheClientsOwnStallHasGatheredIsNotRefused`. It has not been run again on separate machines.

**A test that depended on the machine's speed.** `SocketsTest.everyThreadGetsItsOwnAnswersWhileConnectionsAreCut` failed once on crowded cores, before this fix. Its log does not say how the appends ended. With a twelfth of a core, a copy of it had nearly all its appends refused as "overloaded", on 0.4.0 too.
This fix does not rule that out. The test sends 40,000 appends at once to a node that never grants more than 32, and the client is meant to refuse such a queue if it drains slowly. The test now says that it would rather wait, and still requires the right answer to every append. With a third of a core, both forms passed nine times of nine.
