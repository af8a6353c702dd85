# One slow member made every attempt at a move hold appends, in vain

**Found by** an outside test of slow disks.

**How it showed.** One of three nodes took 1.5 s to flush. A wave promoted none of 20 streams that were being written, each attempt held appends for 1.7 to 2.8 s, and `wave status` gave no reason. The stalls came with [the fix for long links](written-stream-does-not-move-over-long-links.md); before it they were 0.43 s at most.

**Causes.** The commit point was held for as long as the slow member's answer takes, which was 3 s, and only the abort at 1.4 s cut that short. That limit came on top of the old quorum's time, but it is compared with the age of the oldest request, and requests time out at 1.5 s. So where the old quorum took over 33 ms to answer, the abort never came.

**Fix.** A hold lasts at most 1.3 s, and begins only if every member could catch up by then. If a member has time for one flush but not for two, the hold begins as it answers, when its next flush starts. The 1.4 s now include the old quorum's time, and are not granted to a new majority that is known to need more. A wave counts the streams that need a node which reports itself slow, and names that node.

| Case | Before | After |
|---|---|---|
| A new member flushes in 1.1 s. | 12 of 20 moved in 90 s. | All moved in about 30 s, and appends took up to 1.1 s. |
| A new member flushes in 1.5 s. | None moved, and appends took up to 2.3 s. | None moved, and appends took up to 0.29 s. |
| A member that stays flushes in 1.5 s. | 11 of 20 moved in 70 s, and appends took up to 2.8 s. | None moved, and appends took up to 1.25 s. |

No commit is held in the last case. Its delays come at about the time of the aborts, and their cause was not found.

**What remains.** With flushes of over 1.3 s, a stream moves only in a pause of its appends. A member is caught up when it holds all that is committed, so some append must wait for a whole flush of it. Promoting with only a majority of the new quorum caught up would end that, but it changes the rule of promotion, and was not tried. The wave does not name a node that is only far away, since no node reports that.

**Test.** `SlowTargetTest`. What remained has [since been fixed](written-stream-never-moves-beside-a-slow-disk.md).

**Cost.** The moves that used to succeed only by holding appends for longer now wait, as in the last case.

The new sentence of the status waits for `cluster finalize`. At first it did not, and `ReleasedSeedsTest` found that a logged command of 70ac8b2b then got another answer.
