# Registry members diverged after an upgrade

**Found by** an outside test of the upgrade from fc342921. After a crash and a change of leader, a third of the new streams were gone.

**Cause.** A logged boot chose its witnesses earlier than that release had. Later work had also changed rules and messages of 70ac8b2b with no test of the version.

**Fix.** Each old form is back under its version, and [members compare a digest](../registry-digest.md). The changed forms wait for `cluster finalize`.

**Test.** `ReleasedSeedsTest` replays 20 seeds of each release's own simulator, and fails without the fix.

**Two differences that more seeds showed were the test's own.** Neither is a difference between members.

- In seed 34 of fc342921, a recovery stored a hold on retries in the stream's record, in its copies and in a row of its own. Later builds never read that hold, from a snapshot either, and hold every recovered stream instead (`FirstReleaseBounds`). So a member that replays the command and one that loads its result have the same record. The test now leaves out those bytes, and no others.
- In seed 22 of 70ac8b2b, the test restarted its member between a change and the next tick. Jobs are not stored, but worked out after each tick or start, so its answer was fresher than that of the release, which had not restarted. The test now runs two members for every seed. One restarts exactly when the release did, and must give the same jobs. The other takes over the release's rows at random, and its jobs are excused until the next tick.

Seeds 1 to 2,000 of each release pass. They take about 25 minutes on four cores, most of it in the releases' simulators.
