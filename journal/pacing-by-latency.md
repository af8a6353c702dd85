# Pacing by the waits that clients see

This changes the design of [pacing-by-grants.md](pacing-by-grants.md). Each node still grants the pace of the work that it takes.

**Problem.** The pacer watched only the slowest flush of each tick, so it missed the time that appends spent in loops and with peers. Three kinds of work escaped it altogether:
what a hot stream gained during its copy, the reading back of a history before a copy is freed, and the freeing itself. In a repair, starts went before every copy and took the whole floor.
A hot stream's copy therefore waited until tens of thousands of others had begun.

## What the old pacer did

`bench`'s load on a quiet 32-core machine, with two loops a node; one run each. Under 1% of the processor was stolen. B, the p99 after the wave, was 4.7 to 5.8 ms.

| pace | streams/s | append p99 in the wave, ms |
|---|---|---|
| By feedback | 5,077 | 17.4 |
| Fixed, 28 MiB/s for each loop | 6,721 | 20.4 |
| Fixed, 56 MiB/s, admitted every 2 ms | 12,421 | 28.5 |
| The same, every 8 ms | 11,475 | 25.9 |
| The same, every 30 ms, and 64 starts in a turn | 11,710 | 27.5 |

- **The size of a batch hardly shows in the p99.** So batches can be as large as saves processor time.
- **The old pacer learnt the cold start as the machine's usual.** It sat on its floor for the first seconds, while the compilers took 2 to 3 cores and the p99 was 15 to 21.
  It then took that for its baseline, and rose to 9,300 streams/s at a p99 of 22 to 27.

## The design

| part | what it does |
|---|---|
| `DelaySignal` | Tracks the p99 of one kind of wait, and counts the waits that are over a margin above its baseline. There is one each for the appends that a shard leads, its flushes, and its loop's delay. |
| `RateController` | Integrates the worst of those shares, so that over a whole wave it comes out near the one in a hundred that a p99 allows. In a process's first 8 s of work it starts from the floor and learns no baseline. |
| `Inflows` | Shares a target's floor for repairs among its senders, so that what one leaves goes to the others. |
| `Budgets` | All token buckets, and the one rule for whether there is room. |
| `Pacer`, `FairQueue` | Repairs go first: busy streams, short ones and long ones, by weights of 32, 8 and 1. The rest is divided between long copies and other work by the bytes that each has left. |
| `CopyAllowance` | A stream's appends earn its copy as many bytes as they add, as they come. |
| `HistoryVerifier` | Reads a long history back 1 MiB at a time, at a quarter of the cost of copying it. |

Starts are admitted up to 64 at a time for one set of targets. A move's later steps wait up to 30 ms for 64 changes to gather, unless the stream has been appended to or is being repaired.

## What it gave

**The targets are missed.** Each row is one run on a quiet 32-core machine, with under 1% stolen. "Old" is `d686aa60`, and "new" is this design with everything else that had changed by then:
rows, one loop a node instead of two in `bench`, the history channel and even writes. So this does not show what the pacer gains by itself, and that was not measured.
The old pacer's rows are its fixed paces from above, since it was not run with `--finish-in`.

| load | pace | wave, s | streams/s | p99 before; in the wave; after, ms |
|---|---|---|---|---|
| `bench` | Old, by feedback | 39 | 5,077 | 11.3; 17.4; 4.7 |
| | Old, fixed | 30 | 6,721 | 10.8; 20.4; 4.7 |
| | Old, fixed | 17 | 11,475 | 6.6; 25.9; 5.4 |
| | **New, by feedback** | 72 | 2,774 | 5.2; 9.1; (a) |
| | New, `--finish-in 30s` | 29 | 6,857 | 4.7; 23.7; 8.4 |
| | New, `--finish-in 20s` | 23 | 8,613 | 4.6; 94.7; 5.7 |
| | The same, in batches of 8 | 21 | 9,578 | 4.5; 74.8; 5.3 |
| `hearthline-brief.json` at 0.05 | Old, by feedback | 76 | 3,276 | 10.9; 30.5; 9.3 |
| | **New, by feedback** | 100 | 2,488 | 5.0; 23.8; (a) |

(a) The wave outlasted the load, so there is no B, and its last 12 and 15 s ran with no appends.

On 7 + 3 separate machines, `hearthline.json` at 0.05 took 98 s at a p99 of 21.1 ms, with a B of 19.1. Before all those changes it took 63 s at 59.6 ms, with a B of 19.5.

- **The pacer now gives up speed for latency**, as it is meant to. `bench` has half the p99 at little over half the rate.
- **Stalls set the p99, and the rate does not explain them.** The median in a wave fell from 3-11 ms to 2-5. But single windows of a few seconds have a p99 of 20 to 250 ms, also near the floor, and up to 23 ms after the wave has ended.
  The old build had at most 9 ms there. Each stall cuts the pace. Their cause was not found, and is the next thing to look for.
- **A deadline can be missed by a few seconds.** Its floor ends when it has passed, and the streams that are left then go by feedback.

In the simulator (`EvenCopiesTest`), the worst second of a hot stream's copy under a cap of 1 MiB/s fell from 20.7 MB to under 5 MiB. A hot stream used to be repaired after all of 3,000 idle ones, and now is before a third of them.

A profile of 300,000 short moves, on crowded cores, was flat: no method had over 4% of a loop. A loop allocated 21 KB for each stream of 2.3 KB, nearly half of it in copies of the events' bytes.
Only one pipeline of Java streams was taken out, which made 4% of that. Replicas are not evicted when their move ends, since an idle one is now folded into a row.

## Wrong guesses

- **That the exported histograms would do as the signal.** Their buckets are up to a third wide, which is as much as the whole margin. In `RateControllerTest` the rate settled at 10 MiB/s instead of 15,
  where the first wait crossed a bucket's edge. The signal now sees each wait.
- **That growth could be credited in events.** That needs no count of bytes, but a stream of large old events and small new ones would then pass any cap.
  A replica's stored size will not do either, since a limit on its count keeps that constant.
