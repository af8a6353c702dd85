# A restore expired young events

**Found by** an outside test of backups.

**How it showed.** Ten events that a slow clock had stamped were gone from the restored stream.

**Cause.** Their ages were counted from their times.

**Fix.** The leader tells a backup its measured ages, and a restore lowers the time of day that it sends with each import by the lag. No event counts as older than its own time. Inferring the lag from the age limit was rejected, since it misses smaller errors. [A later fix](restore-misjudges-ages.md) sends the births themselves, and covers salvages.

**Test.** `BackupTest.eventsThatASlowClockStampedKeepTheirAges`.

**Cost.** The client protocol gains the answer `Surveyed`. A node of 70ac8b2b answers the same request without ages.
