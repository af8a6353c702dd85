# A wave in 75 s costs the p99 on a quiet machine, and little on noisy ones

**Problem.** At a twentieth of Hearthline a wave took 117 s, and the target was 75 s with all 37 latency limits kept. At full size the 5 million took over 165 s, and its senders were held by their own pace 64% of the time.

**Outcome.** The two targets at a twentieth could not both be met, and the p99 came first. A loop aims for 108 s, or for 65 s if its appends' p99 is over about 7.5 ms without the wave. [The order of the work](active-streams-first.md#side-by-side) and [the margin on noisy hosts](noisy-hosts.md#the-margin-follows-the-deviation) changed too.

## On a quiet machine

These are runs of `hearthline.json --scale 0.05 --connections 256 --drop-caches` on 32 cores, with phases of 26, 8, 80 to 122 and 14 s, and little read back. **Each row is one run**, and none was repeated in turn with the release.
Nothing failed, and the load's lag p99 was 1.0 to 1.8. Times are in ms, and B is the p99 after the wave. The limit is B + 2, for all streams and for each hot one.

| pace | wave, s | p99 before; in the wave; B | the hot streams' p99 | limits missed | stolen, % |
|---|---|---|---|---|---|
| *First machine, with an aim of 67 s* | | | | | |
| Active streams first, hot ones at 48 MiB/s | 77 | 5.5; 7.4; 5.2 | 7.8; 7.8 | 6 | 0.1 |
| Side by side (a), hot ones at 48 MiB/s | 80 | 6.8; 16.2; 5.2 | 16.4; 18.8 | 6 | **3.4** |
| Hot ones get 8/9 of the even pace | 80 | 4.9; 7.7; 5.2 | 8.5; 7.7 | 6 | 0.4 |
| Hot ones spread over the whole wave | 72 | 5.7; 9.6; 5.1 | 10.9; 10.3 | 6 | 0.4 |
| 8/9, and no feedback | 73 | 5.1; 15.3; 4.8 | 19.5; 15.6 | 6 | 0.1 |
| *Second machine, with grants of 256 KiB, and each piece read once for all targets* | | | | | |
| Side by side (b), 8/9 | 72 | 5.9; 8.3; 5.0 | 9.0; 8.8 | 6 | 0.1 |
| 2/3, and active streams get just their share | 73 | 5.6; 7.5; 4.7 | 8.0; 7.8 | 6 | 0.1 |
| 4/5, and a margin of 0.75 ms | 72 | 5.4; 7.1; 4.8 | 7.5; 7.4 | 5 | 0 |
| 4/5, and an aim of 95 s | 99 | 5.5; 6.3; 4.4 | 6.6; 6.5 | 4 | 0.1 |
| The release, 23fa5ce3 | 117 | 5.4; 6.3; 4.7 | 6.7; 6.4 | 2 | 0.1 |
| *Third machine* | | | | | |
| Side by side (b), 4/5, and an aim of 108 s | 112 | 5.6; 11.5; 4.6 | 13.6; 12.2 | 6 | **1.5** |

(a) In name only. Idle streams began after 22 s. (b) In part. They stood still again from about 20 s to 35 s. Both faults were mended after these runs, so **the pace as it was kept has not been timed on a quiet machine.**
In the last run the machine's processors waited 159 s for their host, against 5 to 44 s in the five before it. Most of its slow appends came in its first 45 s. We suppose that the host caused them, but did not show it.

- **The eight waves of 72 to 80 s all missed the limits.** The best was 0.3 ms over for all streams, and 1.1 over for a hot one.
- **Bytes do more harm than moves.** At 6,000 to 7,700 moves a second, late in a wave, the p99 of each 5 s was mostly 6 to 7.5. While the hot and the long streams were copied it was 7.5 to 10.
- **A hot stream has almost no margin.** On a calm host its p99 is 5.0 to 6.5 before the wave begins, and its limit 6.1 to 7.2.
- **Halving the margin hardly slowed the wave.** A node's own timing misses most of what a client sees, so feedback cannot find the limit, and the aim has to.

## On separate machines

The first form, with an aim of 67 s and hot streams at 48 MiB/s, ran beside the older code on two clusters of 7 + 3 machines, which then changed places. About 7% was stolen in the first pair.

| | the first form | the older code |
|---|---|---|
| the wave, s | 98.5; 104.7 | 124.9; 145.3 |
| when its senders ended, s | 77 to 99; 75 to 105 | |
| append p99 | 44; 64 | 51; 53 |

So the quicker pace showed no clear cost there. The second run's p99.9 was 455 against 130, which came from a handover.

## The choice

| option | |
|---|---|
| 65 s everywhere | It buys 45 s with 1 to 2 ms of the p99. |
| 108 s everywhere | It misses 90 s at full size, for no gain that could be measured there. |
| Let feedback choose between them | It does not hear the difference. |
| **Choose by the p99 at rest** | A quicker wave adds a roughly fixed wait, and the limit is a share of B once B is large. |

The hot streams' own rate of 48 MiB/s is gone. On separate machines it took a starved owner to 60 MB/s and got 8,063 appends refused. They now get four fifths of the even pace, which includes their bytes.
A loop that is behind catches up at 1.25 times that pace, where it was 1.5. Under load, a grant is at most 256 KiB. Neither was timed by itself.

**The price.** A hot stream is replicated later. Nine tenths of the appends were at factor 3 after six tenths of a wave of 112 s, where the release took five tenths of 117 s. A wave of one hot stream alone goes at 8 MiB/s, or at what ends it in 108 s.

## Deadlines

With `--finish-in`, the registry gives the nodes four fifths of the time. It then gave them a twentieth of it again and again, so what was left decayed with a time constant of 18 s in a wave of six minutes. That is now a sixtieth until the deadline has passed (`WavesTest`). This was reasoned, and not timed.

The time for which a sender was "held by its own pace" was also wrong under a deadline, since it ignored the deadline's budget. The 73 to 81% of the second wave at full size may have been the registry's or the targets'.

## Wrong guesses

- **That spreading the work would pay for the shorter wave.** The allowance of slow appends shrinks with the wave, and the work does not.
- **That a hot stream should be spread over the whole wave.** It then stays on its busy loop until the end. That run was worse than its neighbours, though its host was also less calm.
