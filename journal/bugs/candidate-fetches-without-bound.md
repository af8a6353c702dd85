# A lagging member ran out of memory in its own election

**Found by.** The outside review of `90fe847`.

**What.** A member that had missed 900 events of 1 MB came back while the leader was dead. It stood for election, fetched what it lacked faster than its disk could take it, and died, which left no majority.

**Cause.** A candidate left the lead to a better voter only if it lacked more than 1,000 events, whatever their size. And it asked for each piece at once, without the check on its disk that a follower makes.

**Fix.** A candidate also yields when it lacks about 8 MiB, and asks for no piece while its disk is behind.

**Test.** `FailuresAtScaleTest.aMemberThatIsBehindByFewButLargeEventsLeavesTheLeadToo`.

**Cost.** A node whose disk is behind wins no election that needs another voter's log until its disk has caught up.
