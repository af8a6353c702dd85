# The registry's election timeouts stayed long for five minutes after an outage

**Found by** an outside test after the second release, by a model. Two failovers took 13 and 17 s.

**Cause.** Members that run and commit nothing raise their timeouts up to sixteen times, and lowered them only after five minutes. The cause may have been a partition, and not a shortage of processor time.

**Fix.** A follower that has applied a command in every second for 20 s is not starved, and goes back to the usual timeouts. If it has to raise them again within five minutes, it waits the full five minutes the next time. So a starved registry pays for one wrong guess at most.

**Test.** `ElectionBackoffTest`. It was not tried on real members.
