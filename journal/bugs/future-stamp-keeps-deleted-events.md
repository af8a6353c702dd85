# A stamp from the future kept deleted events on disk

**What.** A node booted with a clock that was 145 days fast and stored one event. The clock was corrected, the stream was deleted, and nothing more was appended. The event was hidden at once, but
every replica would have kept it on disk for 145 days. A deleted event stays until it is 150 s old, so that a retry of it is recognised, and an event from the future was taken to be as old as the next one. This one had no next.

**How found.** Seed 2031842 of the simulator, one of 100,000. The other seeds hid it, because the checks append to every stream after each storm, and that gives the stamp a successor. In this seed the stream's only copy was damaged, and refused that append.

**Options.**

| option | why not |
|---|---|
| Always count such an event as old. | A node whose own clock steps back sees its newest events in the future. It would forget their ids, which P6 forbids at factor 1 whatever the clock does. |
| Remember when each such stream was first seen, on the monotonic clock. | That is state for each idle stream. A node with a slow clock would have it for all of them. |
| **Count it as old unless this node's clock has stepped back within 150 s.** | Chosen. It takes one number for each loop. Any other stamp from the future means that two clocks disagreed during the append, and P6 is not promised then. |

Only the search for ids does this. A maximum age still waits for the next event, since a slow clock must not expire young events. `ClocksTest` has both sides.

**The first version of this fix broke P6 in three ways**, each of which stored a retry of a deleted append twice. A review reproduced them in `ClocksTest`.

- The clock was read only every 50 ms, so a step that stamped an event and was undone before the next reading went unnoticed. Stamps now count as readings. That also mends the same step in the other direction.
- A node that restarted after the step back knew nothing of it. A start now counts as a step back.
- A leader may stamp 30 s ahead of its own clock, which may be 30 s ahead of a follower's. So a stamp counts as old only if it is more than 60 s ahead.

**What it taught.** A check that touches every stream before it looks can mend the fault that it is looking for.
