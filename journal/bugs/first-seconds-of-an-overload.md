# An overloaded small disk kept appends waiting instead of having them refused

**Found by** the work on [overloaded disks](overloaded-disks.md), which left it open with waits of up to 25 s.

**How it showed.** Three nodes, each with its disk held to 6 MiB/s, were offered 6,000 appends of 1 KB a second at factor 3. Each flush was longer than the last until the leaders resigned, and for four seconds nothing was stored.

**Cause.** The window was cut for the disk only with 4,096 requests open, so as to spare a hot stream on a disk that is merely slow to answer. Those are seconds of work for a small disk. And once the leaders had resigned no request was open, so the window opened fully again.

**Fix.** `DiskWindow` tells the two disks apart by the wait of a batch that finds no queue (`FlushProbe`). When waits grow to well beyond that, and beyond 300 ms, the window drops to what the busiest connection uses, and is steered from there. It does not grow while the disk is late. A stall that follows a prompt flush cuts nothing.

| one run each | longest wait of a stored append | longest wait for a refusal | first refusals after |
|---|---|---|---|
| Before | 8.1 s | 3.8 s | 8 s |
| After | 4.1 s | 1.0 s | 3 s |

**Test.** `DiskWindowTest`.

**Cost.** On such a disk the Java client refuses the excess sooner. No message or format changed.

**What is left.** Nothing is stored for about 2 s in every four, and leaders still resign then. The likely cause is the wait for a new segment of 8 MiB, which a young journal fills with zeros on the same disk. That was not confirmed. Pacing the journal by that filling was not built, since it would slow every burst on a sound disk.
