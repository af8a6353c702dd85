# One late event made all earlier ones lose a downtime

**Found by** a reading of the leads that an outside test of upgrades had left. It was reproduced only in a unit test.

**Cause.** Events that reach a replica with an age share a mark, which says by when they were stored. Each one renewed it, however long after the last. After a crash, all events under it then counted as stored in the node's last second, and so expired later by its downtime.

**Fix.** After a pause of some seconds such an event gets a mark of its own, and the two before it are merged. Without the merge, a follower under load would collect all 128.

**Test.** `BirthsTest.eventsThatComeLateNowAndThenLeaveTheEarlierOnesStoredLongAgo`.

**Cost.** Such a replica has one more mark.

**What remains.** Events that come late with no pause still share one.
