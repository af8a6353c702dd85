# Answered erasures and deletions were missing from the audit trail

**Found by** an outside check of recorded requests against the promises, by a model. The reused id was a known limit, which another such test reproduced.

**What.** Four seconds after a node's death, up to 435 of 2,000 acknowledged erasures got no entry. With no fault, neither did deletions for good of unused names, or an erasure that shared its request's id with a ping.

**Cause.** `NativeAudit` took the first answer with the request's id for its outcome. That could be the interim `Deferred`, or another request's answer.

**Fix.** Such a request is served under a negative id of the node's own, and only its final answer settles it. See [the audit trail](../audit-trail.md).

**Test.** `NativeAuditTest.anErasureThatHasHadToWaitIsNoted` and `requestsThatShareAnIdAreToldApart`, and `AuditTrailTest.deletionsThatWaitForTheRegistryAreRecorded`.
