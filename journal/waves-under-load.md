# Pacing a wave

**Problem.** A wave must not be noticed by those who post, and must end. This entry is unfinished in the sense that matters: the targets are not
met yet. [docs/performance.md](../docs/performance.md) has the figures; here is how they came about.

Unless it says otherwise, a figure is one run of Hearthline's load at scale 0.05 (10 nodes, 19,000 appends/s, 300,000 tails, a wave of 250,000
streams) on one 32-core machine with one disk, often a busy one. They show directions, not sizes.

## Designs tried

| | design | what happened | commit |
|---|---|---|---|
| 1 | Cut the rate whenever a flush takes over 8 ms; floor 1 MiB/s. | On any busy machine that is always. Waves sat at the floor: 450 to 550 streams/s, and the demo took five minutes. | `03e3f5c` |
| 2 | Judge flushes against the usual wait, learnt while nothing moves (`Strain`). | The rate ran away to 1.4 GB/s, far above what was used, so a cut took seconds to bite. | not kept |
| 3 | The same, with the rate held within twice what is used. | Back at the floor, with p99 still over 100 ms, and thousands of leaders ticking. See the first wrong guess. | not kept |
| 4 | First pieces go ahead of new moves; floor 4 MiB/s, or 512 KiB/s for a node that is stalled most of the time. | The demo's wave takes 19 s. But a noisy host looks just like a stalled node: 240 to 340 streams/s. | `c4d59fe` |
| 5 | One floor, 4 MiB/s. | On an idle machine, p99 of 10 and 15 ms, in 78 and 72 s. | `2097c35` |
| | No pacing. | 22 s, with p50 of 27 ms and p99 of 252 ms. So the load can stall appends, and pacing is what prevents it. | `--no-pacing` |

Design 5 is kept. It spends most of a wave near its floor, since the ordinary tail of flushes on a shared disk already counts as strain. It buys p99
with duration, which is the right way round, but it is closer to a fixed rate than to feedback.

## Wrong guesses

- **That starts and copies could take turns.** A move needs one start and two or three copies, so moves were opened faster than they could finish.
  Each gave up its place in the window after 5 s, and the backlog grew without bound. A profile showed it as time in `Leader.tick`.
- **That the disk's latency was ours.** For half an hour the bare disk's p99 flush went from 0.7 ms to 10 ms with nothing of ours running. Measure the
  machine before and after measuring the system.
- **That the copying was the expensive part.** In the first 5 s of a wave the ten nodes spent 8 cores on just-in-time compilation, against 6 on their
  loops. Every wave starts with a p99 of about 30 ms for that reason. Low-priority compiler threads, no speculation on untaken branches and a pre-touched
  heap, together, changed nothing that two runs could show (p99 11 and 12 ms, against 10 and 15).
- **That spacing a loop's turns 0.3 ms apart would save wake-ups.** With two loops a node they used 8.3 cores, against 6.6 for one loop and no spacing.
  Two things changed at once, so it says little; it was not kept.

## Kept, though not measured one by one

- The journal begins a flush at most every 0.5 ms. RocksDB writes in 256 KiB steps, at a rate that rises only on demand. With a cap of 25 MiB/s a node,
  these took the time in stalls of 4 ms or more from 11 s to 3 s, over ten nodes and 20 s. (The first figure also counts the write before the flush.)
- The registry spaces commands that are not full 15 ms apart. Each member had been spending a core on 800 streams/s.
- Sync nodes share each read of history, and the leader need not be in the committing majority.
- ZGC, collecting its young generation every 2 s. G1 paused for 10 to 50 ms. Left alone, ZGC walked through gigabytes of fresh pages.

## What to try next

1. Find the stalls that come 30 to 45 s into a fast wave: 0.7 s, 1.4 s and once 12 s. Each was seen on a contended host, but the timing also fits the
   compaction that takes back dropped copies, and the rate limiter holding up a flush.
2. Packets. At these rates a turn carries about one message, and a fifth of a loop's time is in `sendto`.
3. History seeks, which merge every file of RocksDB's first level; and copying long histories past the journal.
4. Letting a small stream skip the sync phase, and go joint with its whole log.
