# One wave's cap held up all other waves, drains and repairs

**Found by.** The outside review of `90fe847`.

**How it showed.** The admin of one prefix started a wave capped at a byte a second, and the operator's uncapped wave never ended. A stream whose member died in the middle of a capped move stayed on two disks for as long as that cap took.

**Cause.** A node had one budget for all its jobs, and the strictest cap set it. Whether a move was a repair was decided once, when its copy began.

**Fix.** Each job has its own budget (`RateLimits`), and a move is charged to the job that drives it. If two want the same move, the looser cap applies. A move that no job has claimed on its leader goes by the loosest.
A move becomes a repair whenever a member of its quorum is down, and a copy that is waiting for its cap is looked at again on every tick.

**Tests.** `CapsTest`.

**Cost.** Several capped waves together may now copy the sum of their caps. No format changes.

**Later.** The moves that stopped waves had left under way [still shared one cap](stopped-waves-share-a-cap.md).
