# Registry members diverged after an upgrade

**Found by** an outside test of the upgrade from fc342921. After a crash and a change of leader, a third of the new streams were gone.

**Cause.** A logged boot chose its witnesses earlier than that release had. Later work had also changed rules and messages of 70ac8b2b with no test of the version.

**Fix.** Each old form is back under its version, and [members compare a digest](../registry-digest.md). The changed forms wait for `cluster finalize`.

**Test.** `ReleasedSeedsTest` replays 20 seeds of each release's own simulator, and fails without the fix. More seeds show two differences that are not yet examined:
the row of a forced recovery in seed 34 of fc342921, probably the hold that is dropped on purpose, and a heartbeat's jobs in seed 22 of 70ac8b2b.
