# One unavailable partition stopped all of the feed

**Found by.** A review of the code, and an outside test of the feed, both by models.

**How it showed.** While one partition of 16 had no majority, no event of any partition arrived.

**Cause.** The collector asked no node that had an unstored notice, and every node soon had one for that partition.

**Fix.** The notices of a partition that has stored nothing for a second no longer count against their nodes. The collector keeps 20,000 of them, so that a short outage ends without a sweep, and drops the rest, which the sweep offers again.

**Tests.** `FeedTest.aPartitionThatIsDownHoldsUpNoOtherAndCatchesUpAtItsReturn`.
