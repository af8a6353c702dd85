# The workload runner

It has to offer 500,000 appends a second or hold 300,000 tails, check every answer, and not be what is measured.

## Checking without a history

Recording each request and answer to check afterwards was ruled out by arithmetic, not tried: `hearthline.json` at scale 0.05 makes about a hundred
million deliveries. Instead an event's serial is the index of a 24-byte row, and the first answer to mention the event writes its position there. Every
later answer, and the final log, is compared with that one cell. The price is that a violation names the event and the two positions, but not the
request that first showed it.

## Sharing a run

Runners could split each rate, or the streams. With split rates no runner knows where a stream ends or what the others sent, races need coordination, and
a delivery is timed across two clocks. With split streams each runner plays the whole schedule and skips what is not its own, which wastes a little CPU
and leaves a hot stream to one runner. We split the streams, on that reasoning alone. Plain `index % n` would not do, because hot streams sit at round
places and would all have fallen to runner 0.

**Chance was not enough either.** With two runners at scale 0.05, one got both hot streams and 71% of the appends. Now the hot streams and the 65,536 busiest others are dealt by their cost, the dearest first,
each to the runner that has least. Only their rows are turned by choice, so a runner still numbers its streams densely. With 2, 3, 4 and 32 runners, no runner has two hot streams, and each rate is within a fifth of the mean.

## What a runner spends its time on

One runner had a hot stream with 16 tails, 6,200 appends/s and 60,000 tails, on two cores of a busy machine. A profile of the whole process gave 37% to system calls and wake-ups, 13% to the collector, and 8% to checking events.
**The guess that the client had a hot spot was wrong**: none of its own methods had over 1.3%, so it was left alone. Fewer wake-ups would take longer turns, which add to every latency and make the servers' work cheaper than real clients would.

| in % of a core, run in turn | the whole runner | its collector |
|---|---|---|
| as it was | 80, 63, 82 | 9.0, 5.0, 7.3 |
| a hot event's bytes made once for all its tails | 79, 73, 82 | 6.6, 6.0, 6.4 |
| and a large heap, touched beforehand and collected every 10 s | 52, 76 | 2.1, 1.9 |

Only the collector's gain is larger than the noise, and the first change shows none. `bin/many-machines` gives that heap to a runner that has a machine to itself. In a third run of it, on a starved machine, touching the heap took so long that the runner missed its start.

**Lag in a wave.** In `bench` on a quiet 32-core machine, the lag p99 was 1.0 to 1.5 ms after a wave and 3.1, 3.1 and 3.6 in it. We took that for the servers' doing, but with four cores to itself the runner still had 2.8, 2.8 and 2.7.
That is about one time slice, so its pacing thread and its clients now ask for [short slices](thread-priorities.md), as a node's loops do. This takes a little off every latency that it measures, so figures from before and after are not quite comparable.

**Chat events** have a mean of 408 bytes. In blocks of 16 KiB, zstd 1 packs them 2.9 to 1 with one event of each stream, 3.6 with five, and 4.3 with forty. Real text in a like envelope gave 3.3 to 3.6.
Their ids in the store are a stream and a serial, which compress better than random ones would.

## Keeping out of the way

Measured against a throw-away server that acknowledges at once and stores nothing, with `saturate.json`'s traffic for 8 to 12 s a rate. The 32-core machine
was very busy (load average 40 to 60), so the tails below are upper bounds, and these are single runs. "Lag" is the report's `runner_lag_ms`.

| | lag p99 at 20,000/s | lag p50; p99 at 500,000/s | cores there | achieved of 1,000,000/s | resident |
|---|---|---|---|---|---|
| First version, ZGC as it comes (two runs) | 2.1 ms | 71-750 ms; 0.8-2.1 s | 3 | 240,000-690,000 | 12 GB |
| Warm heap, and clients taking turns by time | 0.8 ms | 0.11 ms; 7 ms | 2.3 | 815,000 | 2.6 GB |

The collector's log showed no stall and only three collections in a minute, which was the clue. With a large maximum heap ZGC lets gigabytes fill before
its first cycles, so every allocation touched a fresh page, and the profile put the sending thread at its allocation sites, with three times as much system as
user time. A small pre-touched heap, collected twice a second, reuses warm pages. The other change went in at the same time, so their shares are not known:
dealing requests to the four clients one by one tends to wake a sleeping thread for each, so a client now takes all that is due for 0.2 ms.

With 300,000 tails, 20,000 appends/s and 60,000 deliveries/s the runner used 1.4 cores. Whether it can resolve a p99 of 1 ms on a quiet machine was not shown by
these runs; its median lag was under 0.1 ms at low rates.

## Turns, and no thread for a stream

Measured against such a server again, with three nodes' sockets and 8 s a rate. The machine had a load average of 35 to 85, and the runner 20 of its cores. Three runs each,
not all alternating. Latencies varied a hundredfold from run to run in both versions, so they show nothing and are left out.

| | cores at 500,000/s | frames a second there | cores at 1,000,000/s | achieved of that | preloading a million streams |
|---|---|---|---|---|---|
| Each arrival handed over alone; a virtual thread for each stream | 1.7-2.6 | 8,000-35,000 | 2.6-3.4 | 931,000-1,000,000 | 5.8-15.4 s |
| Arrivals handed over in turns; callbacks | 1.4-1.7 | 3,200-5,800 | 2.6-2.8 | 847,000-1,000,000 | 1.5-5.4 s |

The gain is mostly the servers': a third to a fifth as many frames. It costs an append half a turn, 0.25 ms at 500,000/s, which the report counts. The quickest preload was before
there was an allowance for each node. In the first version's profile, a third of all samples were the virtual threads of preloading and reading back.

The runner used to wait when its clients were full. Under lasting overload it would then fall 30 s behind and stay there, sending only what was already too late to count. Now what
does not fit fails at once.

**Tried and dropped:** resting the subscribers' threads for 0.5 ms between turns. With 300,000 tails it cut wake-ups from 17,000 to 12,000 a second, and left the runner at 1.2 cores
(one run each, busy machine). It may pay with many more nodes.

## Timing a failover

"From the fault to a stream's first acknowledgement" mostly measures when the stream was next written. So the clock starts when its first append was due, and the figure to quote
covers only the streams written in the first second. The first version ignored answers until the killed process had ended, which took about a second, and so left out four streams in five.

## A figure that was dropped

The report first gave each process's bytes written, from `/proc/PID/io`, and showed nodes writing 1 GB/s that held 400 MB in all. The kernel charges a whole
page-cache folio for each small write to it. A 1,000-byte write and flush was counted as 5 KB in a file first filled 4 KiB at a time, and as 200 KB to 1 MB in one
filled by the megabyte, with the same latency. The figure said nothing about the disk, so it went.

**The size of a preloading append** was cut from 512 KiB to 64 when logs ceased to be cut inside an append. An append is now stored, read and copied whole, so the larger size would have given the giants chunks that no chat has.
Streams that really are written in appends of megabytes will have dearer page reads and burstier copies, which has not been measured.
