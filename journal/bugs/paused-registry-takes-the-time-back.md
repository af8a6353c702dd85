# A registry whose machine had been paused took every node's time back

**Found by.** Two testers, who attacked the fix for [one wrong machine](../one-wrong-machine.md) and then this one.

**How it showed.** The machine of the registry's leader stood still for 40 s with both its clocks. After it went on, every node showed expired events again, for four minutes. So did a node that restarted just then.

**Cause.** The votes from before the pause were still fresh by the leader's timer, so it answered that the clocks agreed on a time that was 40 s past. A node that booted also took the time that the registry had carried as exact.

**Fix.** A node doubts an agreement that ends over a second before a time that it or a peer knows to have come, or before its own clock if it has had no agreement, until such answers have outlasted every old vote, which takes 7 s (`StaleVotes`). The carried time no longer bounds what earlier leaders may have hidden.

**Tests.** `OneWrongClockTest.aRegistryWhoseMachineWasPausedTakesNoNodesTimeBack` and `aRegistryWhoseMachineWasPausedShowsNoExpiredEventToANodeThatRestarts`. The second passed by luck of timing after the first fix, which covered only the carried time.
`OneWrongMachineTest.aMachineThatIsSuspendedNowAndThen` explores the class. It showed that a node on the same machine as the registry's leader still believed the old votes, until its peers had a say in the doubt.
A third tester found that a node whose clock is always a few seconds fast had long used up its 7 s. A fourth found that a first mend of that, which compared late ends, set off long doubts after every restart of the registry, refused changes of retention meanwhile, and could still be used up.
The doubt now goes by early ends, and begins anew at each sudden loss. `StaleVotesTest` tests that.
On real processes the refusals fell from between 10 and 25 s to a few seconds. `aClockThatIsALittleFastHoldsUpNoChangeForLongAfterTheRegistryRestarts` bounds them. It first looked only once, during a lull, and passed without the fix. It now looks every second, and fails without it.

**Cost.** A node whose clock is over 30 s fast starts 7 s later. One that is between 1 and 30 s fast has no agreement for its first 7 s, and may refuse reads of streams with an age limit meanwhile.
A step back of most clocks is followed 7 s later. A node that boots with a fast clock and no agreement refuses reads of streams whose first event has expired by its clock alone.
