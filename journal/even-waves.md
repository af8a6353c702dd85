# Even waves and quick repair

This changes [pacing-by-latency.md](pacing-by-latency.md). Times are in ms, and B is the p99 after the wave. Unless it says otherwise, a figure is one run of `bench`'s load on a quiet 32-core machine, with phases of 8 to 12 s.
That machine was shared out in turns, so variants were not repeated three times.

**Problems.** `bench` moved 2,500 to 3,400 streams a second, and had a p99 of 95 when it was made to end in 20 s. On separate machines, nine tenths of a wave took 100 s and the giants another 90.
There too, a hot stream still had two copies 185 s after a member was retired, and the next fault stopped it.

## What a move costs

At 11,000 moves a second, with histories of 4 KB on average, against the same load after the wave:

| | cores | µs a move |
|---|---|---|
| The loops of all eight nodes | 0.9 to 1.1 | 95 |
| The three members of the registry | 1.1 to 1.3 | 110 |
| Compilers, of nodes and registry | 2.3 | |
| Storage's threads, the history channel, the link to the registry and the collector | about 1.2 | 110 |

A profile of a loop was flat. On a target, a fifth of it folded the new replica into a row and decoded that again to seal it. The loops allocated about 35 KB for each new replica, mostly in copies of the events.
So **the protocol was left as it is**. A move's own work is a fifth of the loops' time at the target's rate, and it was not what made the p99: the three new nodes had one of 4 to 5 inside, while the old ones stalled.
Those stalls were [fresh pages and the disk's interrupts](loop-stalls.md). Their cure is most of the gain in the plot.

![Duration against p99](even-waves.svg)

| now | wave, s | streams/s | p99 | p99.9 | B |
|---|---|---|---|---|---|
| By feedback, two runs | 50; 47 | 3,964; 4,228 | 7.5; 6.3 | 14; 11 | 4.4; 4.2 |
| `--finish-in 30s` | 27 | 7,525 | 8.8 | 18 | 4.4 |
| `--finish-in 21s` | 19 | 10,295 | 13 | 23 | 4.7 |
| `hearthline-brief.json` at 0.05, by feedback, under load until the wave ended; on a slightly earlier build | 85 | 2,958 | 6.7 | 11 | 4.8 |
| Its two hot streams | | | 6.8; 6.7 | 11; 11 | |

**The target of 10,000 streams/s at a p99 of 8 is missed**, and `bench` by feedback is 0.1 to 1.1 over B + 2. Even at 1,000 streams/s its p99 is 5 to 6, so a fixed part of the harm uses up most of the margin.
Compiling and the spills that imports force are suspected. One run of `short-streams.json` was cut off after 330 s with no figures, so it is still unmeasured.

## The pace

| change | why | by itself |
|---|---|---|
| The floor is what is left over the time that is left, for 225 s in all, up to 350 streams/s and 24 MiB/s (`WaveSchedule`). It was 8 MiB/s. | A fixed floor is too high for an ordinary owner, and too low for a giant's or for a wave of all streams. | Not timed. By arithmetic, 36,000 streams take under 240 s, and 272,000 under 14 minutes. |
| Slow waits are counted four times a second, and in full only once they have lasted three counts. Calm counts raise the gain. | A stall comes at any pace. | With made-up waits, a stall every 2 s no longer holds the pace back (`RateControllerTest`). |
| A target's floor for waves goes to the senders that use it, and repairs count against it (`Inflows`). | Equal shares gave a giant a fourteenth of it. | Not timed. |
| Plans gather for 250 ms, or until there are 64 (`Planner`). | A request costs the registry as much as 15 changes. | Not timed. |

## Repair

A batch of starts overdrew the budget. A long copy then got one small grant for each batch, whatever its weight. In the simulator a hot stream's repair got 7 MB/s of the 31 that it was due.
Starts are now charged one at a time, and it gets 33 to 36. A start also took so much of the floor that a sender began only 170 repairs a second. It now begins 800, after its busy streams have had up to 5 s alone.

Before those changes, 39 nodes in three zones ran as processes on five saturated cores. One that held 398,480 replicas was killed. Twelve nodes received them, and the busiest took **9.1%**.
Two streams of 100 MB with 500 appends/s had their third copies **34 and 51 s** after the repair began, and the rest took 244 s.
After them, on separate machines, a wiped node was repaired in 80 s. But a destroyed one's 619,000 replicas went at 3,700 a second, so 700,000 would take 190 s and not 120.

## Idle streams leave memory

Rows now stay for as long as there is room, so a wave of all streams would have pushed out those that clients use. A replica with no event for 20 s is sealed and evicted when its move ends, and is never folded (`ColdReplicas`).

A wave of 300,000 short streams with `--finish-in 30s` ran on five nodes and five saturated cores, without it and with it in turn. Other work shared the machine, so the spread is wide.

| | without | with |
|---|---|---|
| the wave, s | 82, 66, 97 | 51, 68 |
| the nodes' processor time, s | 291, 230, 317 | 181, 223 |
| their resident memory afterwards, GB | 9.5, 9.3, 9.2 | 7.9, 8.1 |

Those runs copied 1.2 to 1.6 GB where 1.1 would do, so a deadline that the processors cannot meet probably makes moves abort and begin again.

## What did not pay

| at 11,000 streams/s | p50 | p99 | p99.9 | the old nodes' loop delay, p99 | disk, MB/s |
|---|---|---|---|---|---|
| The registry's answers handled as they come | 2.7 | 11 | 18 | 2.8 to 5.6 | 362 |
| Spread out in slices of 0.15 ms (`Spreader`) | 3.0 | 12 | 29 | 2.3 to 4.8 | 366 |
| That with `ColdReplicas`, but 1.3% stolen | 4.2 | 15 | 27 | 2.3 to 9.5 | 389 |
| That, and histories under 1 MB through the journal, which forces no spill; 0.9% stolen | 4.3 | 20 | 38 | 3.8 to 12 | 484 |

The last was dropped. **Spreading gained nothing here either**, [for the second time](waves-under-load.md). It stayed only because every run at the default pace had it. Time that pace without it, and delete it if nothing changes.

## Wrong guesses

- **That a move was too dear.** See the first table.
- **That the old nodes' stalls were the collector's.** On a core of its own, a loop did lose 8 to 14 ms to barriers twice in each cycle. On the quiet machine they were 1% of the stalls.
- **That two tests had found a fault in repair.** They knew the lost node by its name, and its machine had joined again under that name and was being given streams.

## All the changes together

Plain `bench` ran in turn on a quiet machine, the older commit first, with under 0.1% stolen. Nothing failed. The later one also has the [cure for the stalls](loop-stalls.md), and the changes to rows and storage.

| | `70ac8b2b` | `48cae9a8` |
|---|---|---|
| the wave, s | 79.5, 98.4, 77.9 | 47.7, 45.7, 52.1 |
| append p50 before it | 1.70, 1.59, 1.55 | 2.22, 2.22, 2.10 |
| p50 in it | 1.74, 1.62, 1.68 | 2.70, 2.54, 2.58 |
| p99 in it | 9.8, 6.3, 7.3 | 8.6, 6.7, 6.5 |
| p99.9 in it | 38, 27, 50 | 14, 12, 12 |
| the slowest in it | 98, 104, 96 | 25, 37, 39 |
| B | 3.6, 4.2, 3.5 | 4.4, 5.4, 4.2 |
| delivery p99 after it | 3.4 to 3.6 | 6.8 to 7.2 |
| appends per CPU-second | 2,932; 3,014; 2,927 | 3,265; 3,327; 3,477 |
| the generator's lag p99 | 1.2, 0.9, 1.0 | 1.8, 1.3, 1.2 |

**B, the median and deliveries got worse**, and B must not rise. The one run that held every limit did so with a B of 5.4. The spacing of turns and of deliveries is the likely cause, but it was not isolated.
