# An entry of the audit trail was lost if its node stopped first

**Found by** a review of what the manual admits, by a model.

**What.** An erasure was acknowledged while the registry was down. If its node stopped before the registry was back, the trail never got the entry.

**Cause.** The notes waited only in memory.

**Fix.** They are also kept in a file, and the answer waits for the registry or for that file. [The audit trail](../audit-trail.md) has the options and the cost.

**Test.** `AuditTrailTest.erasuresAreRecordedThoughTheirNodeIsKilledBeforeTheRegistryIsBack`, and `AuditQueueTest.whatWasAnsweredReachesTheTrailOnceThoughItsProcessStops`.
