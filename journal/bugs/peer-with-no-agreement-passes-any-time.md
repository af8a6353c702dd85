# A peer that had had no agreement of the clocks passed any time

**Found by.** A tester who attacked the fix for [a machine that stamps early as it wakes](woken-machine-stamps-early.md). Seed 71 of `OneWrongMachineTest` showed a second case.

**How it showed.** A node woke from 25 s of suspension while the registry was down, and heard only a peer that had restarted and had no agreed time. Its appends were stamped 24 s early, and hidden that much too soon.
In seed 71 the registry had been suspended with the node, and both other nodes had restarted. The node went on stamping 65 s early, though every process was up.

**Cause.** Such a peer has no time that the cluster stands behind, so its answer was taken without a look at its clock. If all peers were of that kind, none was asked.

**Fix.** They are asked too, and their answers carry their time of day. If one is ahead, the node waits up to a second for another opinion: that of a second such peer, or else the clock of the registry's leader.
With neither, it stamps by the later time (`DisputedClocks`). This moves only the stamps, so a wrong clock hides nothing.

**An attempt that failed.** At first the registry's clock alone overruled the peers. Seed 71 still failed, since the registry was the machine that had stood still.

**A bug that the fix caused,** which another tester found. One late answer made a clock that was a year fast look as if it had fallen back and jumped again. The registry's verdict on it was dropped, and events were stamped a year late.
A late answer now changes nothing that it is consistent with, and after a real jump only the gain is in doubt (`aLateAnswerDoesNotMakeItForgetThatTheRegistryContradictedThatClock`).

**Test.** Three in `WokenMachineTest`, and seed 71, which `OneWrongMachineTest` now always runs.

**Cost.** Wire version 8: a pong and the registry's time are 8 bytes longer. If the only peer within reach has no agreement and a fast clock, and the registry is down or shares that clock, events are stamped late.
Such a stamp expires with the next event that has a right one.

**Not covered.** One such peer does not outvote a registry that stood still with the node. That looks the same as a peer that has restarted with a fast clock, and following it would let that clock stop expiry in every cluster of two nodes.
