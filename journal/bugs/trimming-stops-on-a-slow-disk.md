# A slow disk stopped a node from freeing space or wiping

**Found by.** A review of the design in the simulator, and then an outside test on real processes, both by a model.

**How it shows.** After flushes of 300 ms, all three nodes never freed a deleted stream or never ended a wipe until they were restarted. With flushes of 700 ms, no node freed expired events.

**Cause.** `Trimmer` kept one question to the leader for each stream, so the wipe's replaced the scan's, whose callback never came. It also dropped an answer that took over a second.

**Fix.** It keeps every asker, and uses a late answer as it comes. Scans and wipes now share a watchdog: see [recurring work](../recurring-work.md).

**Test.** `SlowDiskUpkeepTest` and `RecurringTest`. The simulator also fails a seed in which a pass does not end.
