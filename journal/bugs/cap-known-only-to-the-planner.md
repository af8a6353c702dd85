# A wave's cap was known only to the nodes that had a share in it

**Seen.** `SalvageTest` once copied 5 MB in seconds under a cap of 50 KB/s, on a heavily loaded machine.

**Cause.** A node learnt caps from the jobs in the answers to its heartbeats, and a move with no known job had no cap. But the registry lists a wave only to the first usable node of each quorum.
So a copy ran free if another member led the stream, as after a slow node had handed it over. It also did if the registry took a member for down and listed the wave to nobody.
The logs of the failed run were not examined, so which of the two it met is not known.

**Wrong guess.** That the wave which had just ended claimed the move. Its plans are refused, and its id fell back to the loosest listed cap, which was the right one.

**Fix.** Nothing is copied for a job whose cap is not known (`RateLimits`). The planner notes the job with the plan's epoch. Any other leader asks the registry (`CapLookup`), which now also decides when a looser job takes a move over (`MoveJobs`).
Listing every cap to every node would have left half a second between a plan and the next heartbeat, and would not have said which of two caps applies.

**Tests.** The last two in `CapsTest`. Both copied all 4 MB before.

**Cost.** A leader that did not plan its move copies nothing while it cannot reach the registry. It could not promote then either. Repairs do not ask.

**The test had a fault of its own**, which is the likelier cause of what was first seen. Its sibling failed after this fix, and this time there were logs. Four nodes lie in three zones, so when `node-4` owned the stream, the test
put both copies in one zone. Zone repair, which has no cap, then made the intended sync node a true member, and the recovery rightly took its 100 events. The test now takes its three nodes from three zones. Its assertions are unchanged.
