# An expired token worked on a node whose clock was slow

**Found by** a review of what the journal admits, by a model.

**What.** A token worked beyond its lifetime on a node whose clock was behind, and worked again when a clock stepped back.

**Cause.** Each node compared the expiry only with its own time of day.

**Fix.** `TokenExpiry` also counts on the monotonic clock, from the registry's time when the node first saw the token. [The audit trail](../audit-trail.md#expiry) has the options and the cost.

**Test.** `KnownTokensTest.aNodeThatStartsWithASlowClockGoesByTheRegistrysTime`, `aTokenExpiresOnTimeThoughEveryClockStepsBack` and `aTokenThatHadExpiredAtANodesStartStaysSoThoughEveryClockStepsBack`.
