# A node whose timer ran far too fast stored a retry twice

**Found by.** A developer, by reading.

**How it showed.** In the simulator, a node's monotonic clock ran four times too fast. An append was retried after 110 s, and was stored again.

**Cause.** The ids in memory expired by that clock alone.

**Fix.** The node adds up what agreements and peers have shown its timer to gain, and ids expire by the timer less that. One correction counts for at most 10 s, so a step back of the clocks does not keep ids for long.

**Test.** `OneWrongClockTest.aTimerThatRunsFarTooFastStoresNoRetryTwice`, with and without the registry.

**Cost.** Ids stay in memory longer while the early end of the time falls behind, as beside a slow clock. A timer that no other machine checks is still trusted, which is a known issue.
