# One idle token kept everyone from opening a tail

**Found by.** The outside review of `90fe847`.

**What.** A read-only token opened subscriptions until it was refused, and sent nothing more. Every other caller's tail was refused for as long as it stayed.

**Cause.** A loop had one count of subscriptions for all callers, and subscriptions do not end by themselves.

**Fix.** They are counted by token, or by address where there is none (`Subscribers`). At the bound, a newcomer takes the place of the newest subscription of a caller that holds over twice as many.

**Two holes in the first fix.** Tails that wait for a stream to be created have a bound of their own, of 12,000 names, and one token could still take all of those. They now give way by the same rule.
And all of a node's HTTP and gRPC tails counted as one caller. A port allows 20,000 calls, which is more than one loop of a small node holds, so a token with 14,000 gRPC subscriptions kept every other user of that port from the loop's streams.
A node now names the caller in each subscription that it makes for one (`onBehalfOf`). Only the cluster's admin is believed.

**Tests.** `GreedySubscriberTest` and `AuthenticatorTest`.

**Cost.** About 50 bytes for each subscription, and one more flag in the native protocol. At the bound an open tail can be ended, and its client then tries to open it again.
