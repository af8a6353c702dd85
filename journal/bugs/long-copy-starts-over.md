# A long copy onto a slow disk started over for ever

**Found by** an outside test of replication, at 70ac8b2b.

**How it showed.** With flushes of 25 ms on one target, a stream of 120 MiB was copied, given up and copied again every 25 s.

**Cause.** The wait for the target's spill counted as a stall, and 10 s of that ended the move. Two full buffers take a thousand flushes.

**Fix.** A target answers probes while it stores, unless its disk hangs, and only its silence is a stall. One that is full still gets 10 s, and any other ten minutes at most.

**First attempt.** It covered only the wait after the last piece, and the outside script passed. The new test did not: once both buffers are full, the target was silent in the middle of the copy too. It now repeats its last answer then. And after 15 s of storing, `CatchUpMonitor` took the target for one that cannot keep up with appends. It now leaves that time out until the stream has doubled. Leaving it out always made a hot stream wait for a hopeless target, which `BadTargetsTest` caught.

**Tests.** The first two in `HistoryChannelTest`.

**Cost.** A target whose disk is slow but works is no longer passed over after 10 s.
