# A local cluster took a killed process for running, and did not start it

**Found by.** Continuous integration, where `SalvageWaitTest` failed with "node-1 exited" and a log that ended in "Serving as node 1".

**Wrong guess.** The test had just damaged the node's identity, so it looked as if the node had served on it and then stopped. But a log is kept across starts, and this one showed a single start: that from before the damage. The second had never been launched.

**Cause.** `Os.hasEnded` asked the JDK whether the process was alive, which a zombie is, and then read in `/proc` whether it was a zombie. One that was reaped between the two had no status, and so counted as running.
`kill` returned on seeing the zombie, `start` skipped the "running" process, and the wait for it to serve found it gone. Every test that restarts a server could fail so.

**Fix.** The JDK is asked last, and a process that is being reaped counts as ended.

**Test.** `OsTest` failed at the 41st kill without the fix.

**Others of the kind**, found by reading. Tests of the registry, and two system tests, took ports from the range that the kernel hands out, so another socket could get one while its server was not listening. They now use `Ports`.
That class tried a block's ports before it claimed the block, and could so take one for a moment from another test's server.

**Not shown.** `RollingUpgradeTest` failed in the same run, within 72 s, and its message was not kept. It restarts servers some twenty times, so this race is the likeliest cause. With the fix it passed 20 times, 16 of them with only the quick compiler in its servers.
Eight more runs reached its limit of five minutes, while several clusters shared saturated cores. No assertion failed. One other suspect is left: a member that takes over a second to tell its versions counts as unknown.

**A race in a test's set-up.** On a starved machine, a case of `RejoiningTest` found no registry for a minute. It had cut the time after which a silent member is suspended from 10 s to 1, so the leader suspended a slow but healthy member just as the test stopped another.
The test now has the product's 10 s, and waits until all members are up before it stops one. Its assertions and limits are the same. The state that it met is that of the known issue `suspended-member-returns-as-another-dies`.
