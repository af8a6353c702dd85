# A machine that had been suspended ran an old HTTP deletion, and took later events

**Found by.** A tester who attacked the fixes for suspended machines.

**How it showed.** A machine was suspended with a `DELETE` in its socket. The caller gave up, deleted through another node, and appended. The machine woke 15 s later, before the end of the connection had reached it, and deleted those events.

**Cause.** A request's age went by the monotonic clock, which stands still in a suspended machine.

**Fix.** Each time that a change of retention from HTTP or gRPC has been fitted to how its stream stands, the node [asks its peers for the time](woken-machine-stamps-early.md) before it proposes it.
If it turns out to have stood still since about when the request came, the request is refused. An administrative change over HTTP is checked [once it has its ticket](suspended-machine-makes-an-old-admin-change.md). This works whether or not the time of day stood still as well.

**Two mistakes in the first fix,** which a second tester found. It was content with one peer's answer, so two guests of one host that were suspended together vouched for each other. It now waits for a majority of the nodes, and one that is ahead is enough to refuse.
And it timed every append of a `BatchAppend` from the start of that call, so after one standstill such a call could never set limits again.
A third tester found that silence passed for an answer after a second, so the deletion still ran if the machine's network came back late. The change now waits for the peers or the registry, and is refused if neither answers.
A fourth found that over HTTP that wait was then paid twice, which outlasted the deadline at a node that is cut off from its peers (`WithdrawnChangeTest.thePeersAreAskedOnlyOnce`).

**Tests.** `WithdrawnChangeTest.theMachineStandsStill`, `SlowArrivalTest.aStandstillBeforeAnAppendOfABatchBeganIsNotHeldAgainstIt`, `OneWrongClockTest.twoMachinesOfFiveThatStoodStillTogetherDoNotVouchForEachOther`, `aMachineWhoseNetworkReturnsSecondsAfterItWakesTakesSilenceForNoAnswer` and `OneWrongClockTest.aNodeLearnsFromItsPeersWhetherARequestIsFromBeforeAStandstill`.

**Cost.** Such a change takes a round trip and some milliseconds more, or up to 7 s at a node that cannot reach most of those that are up. It is refused within about two seconds of a step forward of most clocks, which looks the same. So does, for a few seconds after a restart of the registry, a clock that is over a second fast. It is also refused while a peer that is cut off from the registry has run over a second ahead with both its clocks.

**Not covered.** An append is checked in this way [only after a leap of the time of day](suspended-machine-stores-an-old-append.md), since its ids guard it for four minutes.

**A later fault.** A change that lost a race with another was fitted anew, and so checked again. At a node that could not reach most of its peers, two checks outlasted the 10 s of an HTTP request, and it was refused.
The second check kept a machine that stood still after the first from undoing a later change. HTTP changes [now have conditions](../conditions-over-http.md), which see to that, so they are checked once
(`WithdrawnChangeTest.aDeletionThatNamesTheEndIsNotCheckedAgainAfterItHasLostARace`, `HttpTest.racingChangesAreAnsweredAtANodeThatReachesNoPeer`).
