# One client's appends overtook each other, with no retry

**Found by.** The outside review of `90fe847`.

**What.** Just after a move, and with a slow registry, 40 appends of one client were stored as 10 to 33, 0 to 9, and 34 to 39.

**Cause.** A node that does not know a stream's latest record holds its requests while it asks the registry. If a peer brought the record first, new requests went straight to the leader, past those that were still held.

**Fix.** Before a request is routed, the held requests of its stream that are no longer in doubt are routed, in their order (`PendingLookups.release`). To queue it behind them would have put the registry on the path of a settled stream.

**Test.** `OvertakingTest`.

**Cost.** None.
