# A tenant could fill the tables of restored prefixes and of backups

**Found by** a reading of the registry, by a model. Tests of its state machine then showed it.

**How it showed.** After 1,000 restores of prefixes under `a/`, a restore under `b/` was refused. And 1,000 backups under `a/` pushed that of `b/` out of the metrics. A suspected effect on drains does not exist, since no drain reads these tables.

**Cause.** Each table had one bound for everybody.

**Fix.** From cluster version 5, a full table makes room under the longest prefix of any token's grant that has 100 entries. Its marks become one mark of that prefix, or its oldest backup is forgotten. A share for each token would have needed the token in three logged requests and two stored tables.

**What stays.** Over ten tenants together can still fill a table. The cluster's admin can always restore all streams, or clear the marks with `stream confirm-reset --all`.

**Tests.** `TenantsTest.itsMarksOfRestoresLeaveRoomForThoseOfOthers` and `itsBackupsPushOutNoneOfOthers`.
