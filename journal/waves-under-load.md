# Pacing a wave

These designs have been [replaced](pacing-by-grants.md).

**Problem.** A wave must not be noticed by those who post, and must end. This entry is unfinished in the sense that matters: not all the targets
are met. [docs/performance.md](../docs/performance.md) has the figures; here is how they came about.

Unless it says otherwise, a figure is one run of Hearthline's load at scale 0.05 (10 nodes, 19,000 appends/s, 300,000 tails, a wave of 250,000
streams) on one 32-core machine with one disk, often a busy one. They show directions, not sizes.

## Designs tried

| | design | what happened | commit |
|---|---|---|---|
| 1 | Cut the rate whenever a flush takes over 8 ms; floor 1 MiB/s. | On any busy machine that is always. Waves sat at the floor: 450 to 550 streams/s, and the demo took five minutes. | `03e3f5c` |
| 2 | Judge flushes against the usual wait, learnt while nothing moves (`CongestionSignal`). | The rate ran away to 1.4 GB/s, far above what was used, so a cut took seconds to bite. | not kept |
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

## Batches, floors and the steadiness of the pace

These ran with [cheaper moves](cheaper-moves.md) and a level heap, on a 32-core machine that ran nothing else, with a quarter of the streams and the same wave. Each is one run, with tracing compiled in. The p99 is the range over
windows of 5 s while streams were moving at the full rate, and is 3 to 4 ms before the wave. A pace of 1 is 32 MiB and 1,400 starts a second for each node.

| | design | append p99, ms | streams/s | commit |
|---|---|---|---|---|
| 7 | A fixed pace of 1, admitted every millisecond, with the registry's answers spread out too | 11 to 18 | 9,000 | `5b22d0a` |
| 8 | A fixed pace of 1, admitted every 8 ms, nothing spread | 8 to 17 | 9,000 | `2644a27` |
| | The same with two loops a node | 8 to 15 | 9,500 | |
| | The same, with copied history spilled every 1.2 s instead of 0.4 | 10 to 58 | 9,500 | |
| | That, admitted every 20 ms | 9 to 14 | 10,000 | |
| | That at 8 ms, with history written by direct I/O | 8 to 14 | 10,000 | not kept |
| | That at 8 ms, with no file ever deleted | 10 to 53 | 9,000 | |
| | A fixed pace of a half | 5.3 to 7.2 after the first 5 s | 5,000 | |
| 9 | Feedback, steady when 8 appends in 1,000 are slow | 5.1 to 7.7 | 3,300 | |
| | At 16, with any lasting strain learnt as usual | 7 rising to 21 | 5,000 and rising | `2644a27` |
| | At 32, the same | 11 rising to 103 | up to 21,000 | |
| 10 | At 16, and only severe strain is learnt; three runs | 4.8 to 9.6, and one window each of 100 and 28 | 3,000 to 4,000 | `88aa753` |

**Design 10 is kept**, since the p99 comes first, but with spills after 0.4 s again: [1.2 s kept hot streams from converging](catch-up-path.md). No design met both targets. At a pace of 1 the ordinary streams are done within 30 s and the p99 is mostly under 20, but at three times B; and the two hot giants
then take 15 s or more besides, since their owners have 60% more bytes to send than the other nodes. What is left at half that pace is mostly flushes of 3 to 4 ms on the one disk. The windows of 100 and 28 ms are not explained.

- **Spreading was the wrong idea.** I expected bursts to be what appends notice. But a stream that moves alone pays for its own wake-ups, packets and flushes, and a batch of eleven takes well under a millisecond.
- **Learning made the pace run away.** Strain that lasted a second was taken as the machine's usual, but a wave at a steady pace causes just such strain.
- **Sharing a strained target's floor among its senders lost** (`5b22d0a`, removed in `88aa753`). On 160 machines some new node was always strained, and each sender has one pace, so the three quarters of the work that
  went elsewhere slowed as well: 8,700 streams/s with nothing saturated, where half as many machines had done 14,000. It needs a budget for each target.
- **Direct I/O** saved processor in the flusher, and sent reads of recent history to the disk. Its p99 was within the spread of the others, so it was left out.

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

1. **A budget for each target**, so that a strained new node slows only what goes to it.
2. **Hot streams first, and a budget that is not cut by their own owner's strain.** They decide when a wave ends, here and on 160 machines, where they ended only after the load did.
3. Counting the moves that wait instead of pages (`JobPoller`). One move in a hundred takes seconds and holds its page, which caps a node at about 3,000 streams/s.

The stalls of up to 12 s that design 5 showed half a minute into a fast wave were never explained. They have not been seen since RocksDB left the node.
