# An expired event showed after a rebuild and a forced recovery (open)

**Found by** seed 3205193, at `55d704ce1`.

**How it showed.** All nodes lost power, and the registry was rebuilt. About 275 s later, a stream with an age limit of 35 s was recovered by force. A read then showed an event 284 s after it had expired, where at most 21 s could not be measured.

**Cause.** It is not traced. The time between the rebuild and the recovery seems not to have counted towards the copy's ages. [A similar fault](expired-event-returns-after-a-recovery.md) was fixed before.

**Test.** That seed, at that commit.
