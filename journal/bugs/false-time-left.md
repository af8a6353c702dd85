# `wave status` gave false estimates

**Found by** a run at full size.

**Symptom.** It said "4 h 43 min left" at the start of a wave with `--finish-in 6m`. Near the end it said 50,000 streams a second and "1 s left" for two minutes, while the rate was 200 to 850.

**Cause.** A single status divided the wave's own moves by its whole time. The last streams were also waiting for a repair, whose moves are not the wave's. At the start, only long streams were being moved, [which has changed too](../active-streams-first.md#side-by-side).

**Fix.** The rate is that at which streams reach the goal, by whatever means. `wave status` measures it for a second, and `--watch` over the last ten. Commands that measure nothing give no estimate.

**Cost.** `wave status` of a running wave takes a second longer.

**Test.** `PresentRateTest`.
