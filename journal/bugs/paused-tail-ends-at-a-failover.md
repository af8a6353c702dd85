# A Java tail that waited for its turn ended when its stream moved

**Found by** an outside test of the clients, by a model. 0.4.0 has the fault too.

**How it showed.** 90 tails waited under their token's limit of bytes for longer than the client's deadline. About a quarter ended with "time ran out" when their streams moved or failed over, without one attempt at the new leader.

**Cause.** [An opening alone does not renew a tail's deadline](tail-retries-for-ever.md) while it is owed events. That deadline ran on while the tail was open and paused.

**Fix.** The time for which a node keeps such a tail open does not count, if it is over 5 s or half of the deadline. A node that cannot read gives a tail up sooner, so a tail that nobody can serve still ends in time.

**Cost.** With a deadline under 6 s, a tail on disks that all hang ends later than its deadline.

**Test.** `TailTest.aTailThatHasWaitedForItsTurnBeyondItsTimeoutStillFollowsItsStream`, which fails without the fix.
