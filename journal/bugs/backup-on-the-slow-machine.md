# A backup on the machine with the slow clock expired young events

**Found by** an outside test of [the fix for slow clocks](restore-expires-young-events.md).

**How it showed.** One machine was two days slow, and ran both a leader and the backup. The restored stream showed none of its ten new events.

**Cause.** The backup compared the leader's measured ages with its own time of day, by which the stamps were right.

**Fix.** It takes the later of its own time of day and the registry's.

**Test.** `BackupClockTest`. A test with real processes was given up, since the local cluster can set only the clocks of nodes.

**Cost.** A fast clock at the registry's leader makes restored events count as younger by as much. A slow machine that leads the registry too needed [a later fix](restore-misjudges-ages.md).
