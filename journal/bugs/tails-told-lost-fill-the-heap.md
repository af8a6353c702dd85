# Tails that were told "lost" filled the leader's heap

Found by an outside test at the system's limits, by a model.

**How it showed.** After about 525,000 tails had been rightly told "lost", a node with 256 MiB refused all appends as overloaded, though it had no subscription. Any reader could do that, with a `Last-Event-ID` from an epoch that never was.

**The cause.** `Tails.add` put a subscription in its list, but made itself the subscription's source only when that opened. One that failed first told nobody, so it was never counted as ended and never removed. The refusals during a restore and in doubt about an age did the same.

**The fix.** A subscription gets its source as it joins the list. The other three sources already did so.

**Test.** `CheckedTailTest.tailsThatAreToldLostLeaveNothingBehind`.
