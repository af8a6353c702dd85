# A leader that could not commit ran out of memory

**Found by.** The outside review of `90fe847`.

**What.** One member was dead and another was catching up. Writers went on, and the leader held 70 MB of uncommitted events, where 4 MiB is the limit, until its heap ran out.

**Cause.** The leader counted the uncommitted bytes that it had written under its present ballot. It resigned for want of headway, was elected again, and began to count from zero.

**Fix.** An append waits while the log itself has 4 MiB between its commit point and its end, whoever wrote them.

**Test.** `UncommittedBoundTest`.

**Cost.** None.
