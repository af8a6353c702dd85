# The carried time followed one fast clock

**How it showed.** A tester of the fixes to clocks and recovery restarted a cluster's only node while the registry's clock was far off, and then made that clock run fast. An event with a limit of 60 s was hidden at the age of 25 s. It was not freed.

**Cause.** The registry carries the last agreed time forward by its own clock, which ignores large steps but counts small ones. A node with no agreement took that time anew from every answer.

**Fix.** The node takes it from the first answer, and carries it on by its monotonic clock. A later answer can raise it only within the round trip of the first, or once, when another node's report has closed a gap in the registry's time.

**Test.** `AgreedTimeTest.aClockInTheRegistryThatRunsFastHidesNoYoungEvent`.

**Cost.** None that is known.

**That fix left two cases.** What the registry's clock had gained before the first answer still counted. And the hold on retries after a recovery, which goes by the same clock, ended early.
The registry's clock now follows its leader's monotonic clock. Since that may run fast too, a node hides nothing by the carried time, only by the last time that was reported, and refuses a stream whose first event lies between the two.
It also times the hold by its own monotonic clock. The tests are `OneWrongClockTest.aRegistryThatRunsFastWhileTheOnlyNodeIsDownHidesNoYoungEvent` and `aFastClockInTheRegistryDoesNotShortenTheHoldOnRetries`.
The cost falls on a node that boots with a slow clock and finds no agreement. Until that clock is set right, events expire late by as long as the node was down, and streams with events that expired meanwhile refuse reads for as long.
