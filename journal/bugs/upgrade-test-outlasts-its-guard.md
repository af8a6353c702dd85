# The test of a rolling upgrade outlasted the guard against hangs

**Found by** continuous integration, and once before by a whole run on a machine whose host stole 40% of its time.

**How it showed.** `RollingUpgradeTest` was ended after five minutes, near its end, a tenth of a second into a start.

**Cause.** The test, not the product. One method restarted a process 22 times in turn, and ran a command or two for each. That takes 185 s on five quiet cores and 394 s on two. The five minutes are every method's guard against a hang. Both failures came near the end, so a hang of the last step was suspected, but they were in different steps, and no log shows a stall.

**Wrong guess.** The first failure was put down to the machine, and the test was left as it was.

**Fix.** The four steps of the runbook are four ordered methods on one cluster, under one load. Every assertion and every limit on a single wait is the same, and a failed request is now reported in its own step. The whole may take longer than five minutes, which no promise forbids. On two cores the longest step takes 112 s. `KurrentTest`, which had taken 190 s in one method, was divided in the same way.
