# One idle token kept everyone from opening a tail

**What.** A read-only token opened subscriptions until it was refused, and sent nothing more. Every other caller's tail was refused for as long as it stayed.

**Cause.** A loop had one count of subscriptions for all callers, and subscriptions do not end by themselves.

**Fix.** They are counted by token, or by address where there is none (`Subscribers`). At the bound, a newcomer takes the place of the newest subscription of a caller that holds over twice as many.
All of a node's HTTP and gRPC tails are one caller here; their ports' budgets tell them apart.

**A hole in the first fix.** Tails that wait for a stream to be created have a bound of their own, of 12,000 names, and one token could still take all of those. They now give way by the same rule.

**Test.** `GreedySubscriberTest`.

**Cost.** About 50 bytes for each subscription. At the bound an open tail can be ended, and its client then tries to open it again.
