# One idle token kept everyone from opening a tail

**What.** A read-only token opened subscriptions until it was refused, and sent nothing more. Every other caller's tail was refused for as long as it stayed.

**Cause.** A loop had one count of subscriptions for all callers, and subscriptions do not end by themselves.

**Fix.** They are counted by token, or by address where there is none (`Subscribers`). At the bound, a newcomer takes the place of the newest subscription of a caller that holds over twice as many.
All of a node's HTTP and gRPC tails are one caller here; their ports' budgets tell them apart.

**Test.** `GreedySubscriberTest`.

**Cost.** About 50 bytes for each subscription. At the bound an open tail can be ended, and its client then tries to open it again.
