# The journal was not reused for as long as an import saturated the disk

**Found by.** The outside review of `90fe847`.

**How it showed.** While one client appended as fast as the disk allowed, the journal grew as large as everything imported. The import took twice its room, and a restart read all of it.

**Cause.** The node seals replicas from two queues: those with many new bytes, and those that changed longest ago. Only the second frees the journal, and it was served only when the first was empty,
which it never is while storage is the bottleneck.

**Fix.** Every other call to storage takes the overdue replicas first, and those that a barrier waits for.

**Test.** `SealerTest`.

**Cost.** None that was seen.
