# A quiet tail that had lost its node waited behind new ones

**Found by** reading the Java client, in a search for the 45 deliveries that came over 30 s late before any wave in [the run at full size](../full-size-of-0.5.0.md#bugs-that-it-showed).

**How it showed.** All 45 were on one runner. Its hot stream's owner took new subscriptions so slowly that the 16 tails of that stream took 100 s to open. That runner's tails begin at the end, so one that opens late is owed nothing, and the late events must have belonged to tails that had been open. The records do not show why those had to be reopened, so this bug fits the run but is not proven to be its cause.

**Cause.** The client had one queue for busy tails, and one for all others. A quiet tail that had to be reopened stood behind every new one, and a node whose appends pile up takes only 480 of those a second.

**Fix.** Tails that have been open have a queue of their own. A node already lets them pass the new ones.

**Cost.** A client can have three windows of subscriptions under way to a node, where it had two.

**Test.** `ReopeningTailsTest.quietTailsThatHaveLostTheirNodeDoNotWaitForNewOnes`, which fails without the fix.
