# A starved owner cut its window far below what it could serve

**Found by** runs on separate machines, in the nodes' metrics. It is what [the fix for stalls](window-cut-for-stalls.md) had left.

**How it showed.** In a wave, the host of a hot stream's node stole its time for a few seconds. The loop was 23 to 29 ms late on average, with about 700 requests open. The window fell to between 97 and 203, and the client refused 1,777 appends. On one machine, an owner with a sixth of a core kept its window between 300 and 560, and had 8,618 of 56,000 appends refused.

**Cause.** There were two.

1. The window aims at a loop that is 15 ms late. A starved loop is later than that with no requests at all, so it cut until fewer than 512 were open. That is less than a hot stream needs there.
2. The open requests take some ticks to drain, and each of those ticks halved the window again. A window of 100, with answers that take 130 ms, carries 800 appends a second.

**Fix.** `LoadMonitor` measures how late the loop is while few requests are open, and allows a crowd three times that, between 15 and 100 ms. And it cuts no further than would leave 512 requests open, given the share of the busiest connection. With many even connections, that changes nothing.

**Test.** `LoadMonitorTest.aStarvedHostLeavesTheWindowOpen` and `aCrowdFromOneConnectionIsCutNoFurtherThanEndsIt`.

**Measured only on a busy machine, and not in turn.** With a sixth of a core, one run then kept the whole window and refused nothing. With an eighth, the loop never slept and requests lay unread for half a second. That node was truly overloaded, and had appends refused before and after. The cut for such unread requests still goes down to 32.

**Cost.** A starved node that really is overloaded keeps a longer queue. In the simulator, a node with a twentieth of its speed had a p50 of 280 to 350 ms where it had had 190 to 230, and refused nothing either way.
