# A new sole owner forgot a vote while former members still competed

**What.** ABC is shrunk to A. Just after the promotion A's disk is rolled back a moment, which a quorum of one cannot notice. It has
forgotten its vote for C's joint ballot, so it helps B's lower one commit, and an append acknowledged *after* the rollback is lost.

**How found.** By the model, with three ballots. It was first listed as part of the known limit at factor 1.

**Fix.** A node that is the whole of `next`, and did not learn the plan in this boot, takes no part in its joint ballots until
the registry confirms that the plan is still current (`ShardContext.mayTakePart`). The first fix did not ask, and three scenarios failed: a target
that restarted in mid-copy could never be promoted, so the move aborted and copied everything again.

**What it taught.** The limit says that a lone disk may lose what came just before a rollback. Stretching it to what comes after would
have been easier than the fix, and wrong.
