# A dead group's lag fell to zero

**Found by.** Two outside tests, by models.

**How it showed.** A group had no worker, and its unhandled notices expired. Its lag and the metric fell to 0, just as it had missed events.

**Cause.** The lag was the age of the first notice that was still kept.

**Fix.** If notices at the cursor have expired, the lag counts from the group's last save, and is at least what the feed keeps. A group that has lost a checkpoint shows its whole age.

A node whose clock was ten minutes slow also showed a lag of 0, and all partitions held. The status now goes by the clock that stamped the partition's notices, as its leader has measured that. Only the outside script checks this part.

**Tests.** `FeedLimitsTest.aGroupThatIsFurtherBehindThanTheFeedKeepsIsToldSo`.
