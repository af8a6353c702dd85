# Busy tails waited behind idle ones

**Found by** an outside test at the system's limits, by a model.

**How it showed.** Beside a node that was paused for 0.9 s in every 3 s, with 40,000 tails, deliveries came up to 12 s late although no append took over 1.5 s. When a partition healed, they paused for 2 s.

**Cause.** The client gave up all of a silent node's tails at once, and reopened them in their original order. The node's window for them shrank with that of requests, which a failover cuts.

**Fix.** A tail stays open until another node has opened it, and tails that are likely to be owed events go first. [The journal](../reopening-tails.md) has the designs and figures.

**Tests.** `ReopeningTailsTest`, `LeavingARelayTest`, which was expected to fail until now, and `NodeLoadTest`.

**What remains.** After a death, a quiet stream's next event still waits its turn among the idle tails. `ClientIssues` shows that.
The same outside test once saw 242 of 60,000 tails end while all nodes stalled. They had probably gone from node to node until their deadlines. With this fix none of 60,000 ended in one run of 30 s, but we did not reproduce it without the fix.
