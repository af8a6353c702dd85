# A machine that had been suspended ran an old HTTP deletion, and took later events

**Found by.** A tester who attacked the fixes for suspended machines.

**How it showed.** A machine was suspended with a `DELETE` in its socket. The caller gave up, deleted through another node, and appended. The machine woke 15 s later, before the end of the connection had reached it, and deleted those events.

**Cause.** A request's age went by the monotonic clock, which stands still in a suspended machine.

**Fix.** Each time that a change of retention from HTTP or gRPC has been fitted to how its stream stands, the node [asks its peers for the time](woken-machine-stamps-early.md) before it proposes it.
If it turns out to have stood still since about when the request came, the request is refused. An administrative change over HTTP is checked once, before it is sent. This works whether or not the time of day stood still as well.

**Tests.** `WithdrawnChangeTest.theMachineStandsStill` and `OneWrongClockTest.aNodeLearnsFromItsPeersWhetherARequestIsFromBeforeAStandstill`.

**Cost.** Such a change takes a round trip and some milliseconds more. It is refused within about two seconds of a step forward of most clocks, which looks the same.

**Not covered.** An append is not checked in this way, since its ids guard it for four minutes. After a longer suspension it is like [one that the network has held up](held-up-request-looks-new.md).
