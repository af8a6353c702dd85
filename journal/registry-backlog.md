# When the registry is a wave's bottleneck

This changes [even-waves.md](even-waves.md). Times are in ms, and B is the append p99 after the wave.

## What the large runs showed

**At full size the registry set the pace, and not the pacer.** The nodes that we looked at had their window of 1,024 moves nearly full, and their rates rose and fell together: about 45,000 moves a second in all in the first wave, and 96,000 early in the second.
So a move took two or three seconds, and the registry's answers must have come by the hundred. `bench` has a registry to spare, and never showed that.

**Among 1,000 nodes the registry collapsed.** The wave moved 8,400 streams a second. Each node sent 86,000 plans for its 4,080 streams, which made 400,000 a second in all, and 97% of them came to nothing.
An overloaded registry refuses at once. A refusal closed all of a shard's waiting plans, the pacer started as many more, and the next pass found the same streams again.

Why it was overloaded at so low a rate is inferred, since it was not profiled. Moves from 980 nodes onto 20 have about 6,000 shapes of quorum. With those in a registry on a busy machine, these took:

| | without those moves | with them |
|---|---|---|
| the status of their wave | 0.8 | 20 |
| the cluster's status | 7.8 | 49 |
| a tick and the next heartbeat | 3.9 | 22 |
| a page of work | 1.6 | 0.4 |

No command is applied while a report is made. Sixteen load generators asked for that wave's status up to 95 times a second, which is two cores' worth, and the leader used a steady 1.8 cores in user code.

## The changes

| | |
|---|---|
| `RegistryWindow` | No move or clean-up begins while 256 of a shard's steps await the registry, or 1,024 if an operator has asked for speed. The window narrows to 64 as the round trip grows, and a refusal is followed by a second's rest. Repairs pass it. |
| `ReportQueue` | Polled reports run one at a time, and take about a fifth of the time at most. All who wait for the same one share it. |
| `Spreader` | A slice has 4 answers, and more as they wait. It was bounded only by its own time, but an answer's cost falls mostly in later turns and on peers. |
| `Folder` | The replicas that a tick finds at rest are folded or sealed in eleven steps before the next. Ticks, folds and seals were 17% of a loop in a fast wave, and `loop_delay` is sampled just before their burst. |
| `Pacer` | A slow node's trickle is within its shared floor. From 980 senders it came to 245 MiB/s. |

**Neither large run could be repeated.** So the narrowing, the rest, `ReportQueue` and the trickle are not measured at the size that they are for.

## Measured

This is `bench`'s load with 160,000 streams, on a quiet 32-core machine, without the spacing of loops. Each row is one run, with under 1% stolen, and has the cost of [the probes](variants/wave-probes.patch).
For a slow registry, each node's answers were held back to 4,200 steps a second, and the wave was given a deadline that it could not meet.

| a slow registry | streams/s in mid-wave | p99 | p99.9 | B | generator's lag p99 |
|---|---|---|---|---|---|
| Answers taken as they come | 6,000 | 11.6 | 19 | 4.2 | 1.8 |
| Spread by time, as before | 5,500 | 9.9 | 18 | 3.5 | 1.7 |
| That, and a window of 256 | 4,500 | 6.1 | 11 | 4.3 | 1.3 |

| the real registry, the default pace and a window of 256 | wave, s | highest streams/s | p99 | p99.9 | B | lag p99 |
|---|---|---|---|---|---|---|
| Spread by time | 36 | 10,000 | 8.3 | 16 | 3.9 | 1.5 |
| That, with half the pacer's margin | 42 | 11,000 | 14.0 | 26 | 3.7 | 4.5 |
| Slices of 4, and even folds and seals | 34 | 8,000 | 6.6 | 13 | 3.1 | 1.6 |
| That, with half the margin | 34 | 8,000 | 6.6 | 14 | 4.0 | 1.7 |

**Part of each gain is a lower peak.** A window of 256 with such slices lets a shard move about 1,600 streams a second. At an equal pace of 7,700 a second, variants took turns of 2 s in one run:

| | p99 of all its turns | of its median turn |
|---|---|---|
| As before | 8.7 | 7.9 |
| Batches of 16 plans, not 64 | 8.7 | 8.0 |
| Slices of 4 | 8.6 | 6.3 |
| Even folds and seals | 8.2 | 6.5 |
| Both of those | 8.0 | 4.9 |
| Both, and batches of 16 | 11.5 | 10.7 |
| Even folds and seals, slices of 2, and other targets after 4 starts; it kept up only 6,300 a second | 9.6 | 9.2 |

Each had only four turns, and the run's first half was worse for all, so this shows a direction at most. A second such run lost a third of its processor time to the host, and did not end in time.
Sealing old replicas every 5 ms, and not at each tick, was part of those variants. It was left out, since it would wake the store's thread ten times as often outside waves too.

### The code as it is

`bench --seconds 8` ran in turn on that machine, the older commit first. That one has only a fixed window of 256. Nothing failed.
**The host happened to steal from all three of its waves and from none of the others, so this compares nothing.** It does give the present figures, which miss B + 2 in two runs, and in all three for the hot stream.

| | `1d9a5f24` | `f9a23c9a` |
|---|---|---|
| stolen in the wave, % | 16.8, 3.6, 4.6 | 0.1, 0.1, 0.0 |
| the generator's lag p99 | 7.5, 2.4, 2.3 | 1.7, 1.6, 1.6 |
| streams a second | 4,095; 3,175; 4,687 | 5,526; 4,212; 5,094 |
| p99 in the wave | 44, 12.7, 12.6 | 7.2, 7.4, 6.6 |
| p99.9 | 106, 20, 20 | 14, 18, 14 |
| B | 13.6, 3.3, 3.5 | 4.0, 5.6, 4.3 |
| appends per CPU-second after the wave | 2,964; 3,131; 2,977 | 2,779; 2,754; 2,908 |

B was higher than in the older commit's two calm phases, and an append dearer. We do not know why. Those 8 s may hold more of the wave's merges and clean-ups when it ends sooner.

## What did not pay

| at 11,000 streams/s, with no window | p99 before | in the wave | B |
|---|---|---|---|
| As it was; a disturbed run | 10.0 | 13.2 | 11.5 |
| No file ever deleted, and forced spills put off for 3 s; also disturbed | 7.9 | 12.8 | 8.8 |
| Batches of 16 | 5.1 | 10.8 | 4.2 |
| Every directory in memory | 3.8 | 8.1 | 4.3 |

We had suspected discards and spills. But with no disk at all, such a wave still doubles the p99, and the slowest appends overlap deletions, spills and merges little more often than the others do.
**So 10,000 streams a second at a p99 of 8 is still missed.** Halving the pacer's margin did not lower its pace, probably because it learns its baseline while the code is still being compiled.

## `short-streams.json`

It had once been cut off after 330 s, and that was no hang. Before these changes it took 398 s: 61 to load, and 264 for the wave, which outlasted the load by 114 s. That is 18,900 streams a second. Every check held, nothing failed, and nothing was stolen.

The p99 was 537 in the wave, and **635 before it**. Fourteen nodes share one disk there, whose flushes took over 400 ms at p99 for 15 to 20 s after the loading, and after each fast spell of the wave. We did not find out why.
In those spells the wave moved 40,000 to 60,000 streams a second at a p99 of 25 to 90. Each stall made the nodes slow, and each relapse kept them so for longer, up to 32 s. So for about 115 s the wave moved 270 streams a second.
