# A written stream did not move beside two slow members

**Found by** an outside test of [the fix for one slow member](slow-member-stalls-a-move.md).

**How it showed.** Two of five nodes took 0.8 s to flush. A stream that was being written did not go from factor 3 to 5 in 150 s. With one slow node it did.

**Cause.** A hold of the commit point begins only if every member can catch up within it. Such a member can do so only in the right part of its flush, and the only moment that counted was that of its answer. Two members never answer at one moment.

**Fix.** When one answers, each other member is credited with the part of its flush that has passed since its own last answer. The rule of promotion is unchanged.

**Test.** `SlowTargetTest.itMovesBesideTwoSlowNewMembers`.

**What remains.** The same test once saw a written stream fail to move to factor 1 or 2 on one such node. Every commit needs that node then, so an append can wait for two flushes, which is over the 1.4 s that a move may cost it.

**Cost.** Appends wait for the hold, which lasts up to 1.3 s, in moves that had none before.
