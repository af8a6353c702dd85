# The registry's election timeouts stayed long for five minutes

**Found by** an outside test of the registry under repeated outages, by a model. Two failovers after an outage took 13 and 17 s.

**Cause.** Members that run and commit nothing raise their timeouts up to 16 times. They lower them after 20 s of steady commits, but only after five minutes if they had to raise them twice in a row, since lowering restarts Ratis and starved members would swing to and fro. A second outage looks the same as such a relapse. That is by reading: the test's logs were not kept.

**Fix.** The backoff stays, and [no longer applies](../registry-election-timeouts.md) to a follower that has been hearing its leader steadily. That needs no restart, so it can be undone within 2 s if it was wrong.

**Test.** `ElectionTimeoutsTest`, which plays Ratis's timer. It was not shown on real processes.
