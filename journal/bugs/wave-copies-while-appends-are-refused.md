# A node went on copying for a wave while it had appends refused

**Found by** a run at full size, and an outside test of a hot stream whose owner has an eighth of a core.

**Symptom.** Nodes that had cut their clients' windows still copied 8 to 20 MB a second. In the outside test, 5,300 to 7,700 appends were refused in a wave's first seconds.

**Cause.** The pace had floors that nothing but a slow node overruled. `CopyAllowance` sent each sync node as much as was appended, outside every budget. And [`HostNoise`](../noisy-hosts.md) could not blame a wave above 3.3% of long waits.

**Fix.** While its window is cut, a node sends nothing for a wave, forfeits the allowance, and grants its peers next to nothing. No deadline overrides that. A loaded node also forfeits the allowance while it eases into a wave.
Once the pauses add up to 15 s, the wave goes on at its floor, since moving streams away may be the cure. `HostNoise` is gone.

**The first fix made a new bug.** It counted only unbroken overload, so a window that was cut again and again paused the wave without limit, while a hot stream's backlog grew. An outside test of a promotion on a starved owner then did not end its wave in 180 s, where it had taken 81 to 100. The pauses are now summed, and calm earns them back a tenth as fast.

**Cost.** A wave with a deadline can be late by as long as its nodes are overloaded.

**Tests.** `PacerTest`, and `RateControllerTest.stallsThatItsWorkCausesHoldItBackHoweverOftenTheHostStalls`. Neither was run against the old code.

## Cold code

**The outside test still failed**, with 1,900 to 15,400 appends refused in the runs that counted them, and 4,711 on the final code. The copy was no longer the cause: in one run the owner had copied nothing by the time that 8,000 were refused, and in another it later copied 10 MB a second with none refused.

A profile of the owner's loop showed 200 classes being loaded and 60 deoptimizations in the wave's first three seconds. The loop gets 120 ms a second, and already uses all of it. [The rehearsal](../warming-up.md) should prevent that, but it pauses while the node has work and no core is idle, and we infer that it had not run. An earlier wave of other streams did not cure it, in one run.

A later trace confirmed that, and [a node with one core now finishes its rehearsal](../warming-up.md#one-core). The test then passed 18 times of 18 on a quiet machine, where it had passed 14 times. `SpareTimeTest` and `ColdStartTest` check the two rules.

## What is still open

The owner needs about three quarters of its eighth of a core with no wave. On a crowded machine, an owner that had finished its rehearsal passed twice and had 8,548 appends refused once. That run's stalls came as the copy sped up, and were not traced further.
A node that restarts into a load which leaves it no slack still meets its first wave cold.
