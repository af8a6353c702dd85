# Recurring work, and advice

Each scan of a node began again only from its own last callback. One callback that never came stopped the freeing of space until a restart, with no sign anywhere.

| Option | Verdict |
|---|---|
| Mend the one lost callback | Done too, but the next would be as silent. |
| Begin an overdue pass again from its start | A node that is merely slow would never reach the end. |
| Repeat the overdue step, and ignore the first attempt | A step that always takes longer than the limit would never count. |
| **Repeat the step, double its limit, and let the first attempt to end go on** | Taken, as `Recurring`. |

A repeat hides the bug that made it necessary. So the node counts the attempts that were overtaken and have not ended, and the simulator requires that count to return to 0.

The sweep of unsettled replicas, the retention scan, the rollout of limits, the recovery of deleted streams and the wipe use it. The rewriting of files in a wipe cannot run twice, so it only shows its age. The pulling of jobs and the feed's audit do not use it: a page of theirs rightly waits for as long as its moves or the feed take, and several pages of a job are open at once.

## Advice

Any exception on a loop halts the node, and `Math.clamp` throws for a bound that is not a number. Pacing computes such bounds from the load, so it could fail on every node at once. `Advice` now surrounds the periodic steps of pacing and statistics. It counts a failure, resets the controller and goes on, and the simulator's host throws it again. The pacer's running of admitted work stays outside, since that work changes replicas.
