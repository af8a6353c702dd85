# Pacing a wave

**Problem.** A wave must not be noticed by those who post, and must end. This entry is unfinished in the sense that matters: not all the targets
are met. [docs/performance.md](../docs/performance.md) has the figures; here is how they came about.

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

Design 5 spent most of a wave near its floor, since the ordinary tail of flushes on a shared disk already counted as strain.

The later designs ran with [our own store](sealed-store.md) and [a direct path for history](catch-up-path.md), on a quiet 32-core machine. They have a quarter of the
streams, the same wave, and 50 s of load from its start. One run each; p99 is in ms.

| | design | append p99 in the wave | streams/s under load | commit |
|---|---|---|---|---|
| 5 | One budget in bytes, with a start counted as 4 KiB. The worst flush of the worst peer cuts it. | 13.8 | 2,600 | `12f4588` |
| 6 | Starts and bytes have budgets of their own, under one pace. Strain is smoothed where it arises, and may be 1.5 ms or 20% above the usual. With [a warm-up](warming-up.md) and [less lingering](filling-a-batch.md). | 8.4 | 2,900 | `16f6608`, `4c4a4eb` |
| | The same with two loops a node, and so two budgets. | 17.9 | 4,300 | |
| | No feedback, and a cap of 40 MiB/s a node. | 18 to 37 in each 5 s | 12,000 | `--no-pacing --cap-mib 40` |

With no wave, the p99 at factor 3 was 4.9, so the limit of B + 2 ms is 6.9. Design 6 is kept: after its first five seconds it held 6.4 to 9.6. So the feedback does
what it is for, and **no setting met both targets**: a rate that moves the streams in about 20 s triples the p99. Rates between the two were not tried. Design 6 also paces what a node's
return sets off, which had been free to swamp it: the sweep, proofs, and handing the lead back.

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

## Done for design 5, though not measured one by one

- The journal begins a flush at most every 0.5 ms. RocksDB writes in 256 KiB steps, at a rate that rises only on demand. With a cap of 25 MiB/s a node,
  these took the time in stalls of 4 ms or more from 11 s to 3 s, over ten nodes and 20 s. (The first figure also counts the write before the flush.)
- The registry spaces commands that are not full 15 ms apart. Each member had been spending a core on 800 streams/s.
- Sync nodes share each read of history, and the leader need not be in the committing majority.
- ZGC, collecting its young generation every 2 s. G1 paused for 10 to 50 ms. Left alone, ZGC walked through gigabytes of fresh pages.

## What to try next

1. **A pace for each target.** On 80 machines, ten new nodes were each copied to by 70 senders, and the senders' floors alone overloaded them, while
   the cuts that they asked for slowed work that went elsewhere.
2. **Fewer messages for a move.** It takes 20, and about 180 µs of loops in all. A small stream could skip the sync phase, and go joint with its whole log.
3. **Tables written past the page cache, or into recycled files**, which left the journal's flushes nearly untouched in
   [a microbenchmark](flushes-beside-a-wave.md).
4. Hot and long streams first, since they decide when a wave ends.

The stalls of up to 12 s that design 5 showed half a minute into a fast wave were never explained. They have not been seen since RocksDB left the node.
