# A node in a crash loop could not be drained

**Found by** an outside test of [the fix for crash loops](crash-loop-is-never-repaired.md), which caused it.

**How it showed.** A node crashed 10 s after each start. In between it served its streams at factor 1, but no drain or wave moved them. Its streams at factor 2 were not repaired either.

**Cause.** A stream's jobs went to a member only if a majority was usable, and a node in a crash loop was not.

**Fix.** Such a node counts towards that majority, and gets the jobs if no other member can (`Targets.firstUsable`). Repair leaves its streams at factor 1 alone. One of them may be what crashes it, and a crash in mid-move makes a stream wait for its sync node too, so the operator decides.

**Test.** `MovesEndTest.aNodeInACrashLoopGivesUpTheStreamsThatCannotMoveWithoutIt`.

**Cost.** None.
