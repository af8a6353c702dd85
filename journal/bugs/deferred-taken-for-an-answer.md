# The simulator took "deferred" for an answer

**Found by.** The outside review of `90fe847`.

**What.** Once a node had told a client that its request was deferred, the simulator no longer checked that it was answered in time (P4), or that its tail was served (P7). Two planted bugs were then caught only by their scenarios' assertions.

**Cause.** `SessionWatch` ended its watch at the first response of any kind, and the interim one was added later.

**Fix.** It ignores that response, as a client's deadline does.

**Test.** `DeferredRequestsAreWatchedTest`.

**Cost.** None.
