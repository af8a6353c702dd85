# The carried time followed one fast clock

**How it showed.** A tester of the fixes to clocks and recovery restarted a cluster's only node while the registry's clock was far off, and then made that clock run fast. An event with a limit of 60 s was hidden at the age of 25 s. It was not freed.

**Cause.** The registry carries the last agreed time forward by its own clock, which ignores large steps but counts small ones. A node with no agreement took that time anew from every answer.

**Fix.** The node takes it from the first answer, and carries it on by its monotonic clock. A later answer can raise it only within the round trip of the first, or once, when another node's report has closed a gap in the registry's time.

**Test.** `AgreedTimeTest.aClockInTheRegistryThatRunsFastHidesNoYoungEvent`.

**Cost.** None that is known.

**Still open.** What the registry's clock has gained before that first answer still counts (`ClockIssues`). The hold on retries after a recovery is measured by the same clock, and ends early if it runs fast.
Both need the registry's commands to carry a monotonic time, which changes the format of its log. That was not tried.
