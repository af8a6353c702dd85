# What an append costs

**Problem.** The target is 50,000 appends for each second of server CPU at factor 3: under 7 µs a replica, storage and collector included, over a
million streams. The baseline did about 1,900, and `saturate.json` collapsed ([the-idle-leader](bugs/the-idle-leader.md)).

Profiles showed no hot method, only first touches of objects. A pointer chase on the 32-core virtual machine gave the reason:

| working set | one miss after another | 16 at a time |
|---|---|---|
| 16 MB | 196 ns | 14 ns |
| 1 GB | 509 ns | 24 ns |
| 1 GB in huge pages | 276 ns | 18 ns |

An append to a stream that was last written a second ago touched about 45 objects on its leader, and then again at the next tick and at the seal.

## What was done

| change | why |
|---|---|
| An idle `Leader` retires at the end of the turn, and leaves only its ids (`QuiescedLeader`). | Making 25 objects in the cache is cheaper than finding them outside it, and the collector never sees them. |
| Unsealed events lie in one array for each log (`EventBuffer`). | They were three objects each, and lived just long enough to be copied by the collector. |
| Equal records and ballots are one object (`Interner`). | Five fewer misses. |
| A batch's replicas are touched in short loops before any is worked on (`Prefetcher`, `ReplicaTable`). | The right-hand column above. |
| A leader's first tick comes after 150 ms, from a list that it leaves for free (`TickQueue`). | Under overload, ticks were a fifth of the loop, which made the overload worse. |
| Our own sorted files. | See [sealed-store](sealed-store.md). |

They were measured together, on a busy machine: with one loop a node, goodput went from nothing to about 100,000 appends/s, so what
each is worth by itself is not known. [docs/performance.md](../docs/performance.md) has the result on a quiet machine.

## Collectors on many cores

Three nodes of six loops and 10 GiB each, one run each, 12 s at each rate, on a machine that ran nothing else. Append p99 in ms:

| | 20,000/s | 200,000/s | 300,000/s | server CPU at 300,000/s |
|---|---|---|---|---|
| ZGC | 3.5 | 7.1 | 10.2 | 172 s |
| G1, huge pages, 10 ms goal | 4.5 | 14.7 | 26.9 | 170 s |
| Generational Shenandoah, huge pages | 2.7 | 6.1 | 36.9 | 172 s |

ZGC stays, although its heap gets no huge pages here. All three fell behind at 400,000/s while using *less* processor, which pointed away from the
collector: the store flushed after every 256 KiB, and so could not write more than about 100 MB/s. It now flushes less often when it is behind.

## Wrong guesses

- **That allocation was the cost.** A replica allocates 4.4 KB an append, but a microbenchmark puts that at 0.6 µs of 10.
- **That `Peers.peer` was hot.** It led several profiles, as did other tiny methods in other runs. Most likely these were the collector's out-of-line
  barriers, charged to whatever was compiled last in the method; that was not confirmed.
- **That coalescing runs changed nothing visible.** It let [half an append](bugs/half-an-append.md) be stored.

## What is left

A loop still spends about 10 µs on a replica's append: 2 waiting for memory, 1 in the kernel, 1 sealing, and the rest spread thinly over making,
encoding and decoding messages. Halving it needs another shape: one acknowledgement for a whole frame, and appends to settled streams that never make a
`Leader`. That would be a second mechanism of replication beside the one that is model-checked, and has not been built.

## A later round: lending buffers, and a turn in one pass

[Rows](rows.md) have since been built. A full loop then took 13.5 µs for an append over its three nodes, of 22 for all threads, and the nodes allocated 8.6 KB. No method had 3%, and most of the time was cache misses.

Each of three nodes ran another variant at the same moment, with the busiest streams dealt out evenly. That cancels the noise of a shared machine, which was far larger than these gains. A figure is of one run, with five to seven windows of 4 s.

| change | the loop's time |
|---|---|
| Frames and journal batches are lent and used again (`ByteView`). They were a fifth of all allocation. | No change: 9.2 µs a node before and after, with three loops at 220,000 appends a second. |
| The streams of all of a turn's frames are fetched together, with the place where a row's events will go. A busy leader's followers share one copy of its new events, one callback takes note of their flush, and its buffer does not double its way up after each seal. | 4% less with three loops, in every window. With one full loop, four windows of five showed no change. These were timed together. |
| [The place of an append's id is fetched too](variants/prefetched-ids.patch). | Under 2% less on a full loop, and nothing on three loops. It was taken out. |
| The compiled code lies in huge pages. | No change. |

A node's allocation for an append fell from 3.4 KB to 2.5 with the first, and to 2.0 with both, in one sample of 3 s.
Under Hearthline's load, none of them changed a loop's time by more than 1%. Events are still copied once out of a frame, since they outlive it.

**Wrong guess**, for the second time: that the copies were a cost worth having. A copy of bytes that are in the cache is nearly free.

**What stands in the way.** The same appends cost twice as much on a node of several loops that are not full:

| loops a node | turns a second in each | the loops' µs for an append | append p50, ms |
|---|--:|--:|--:|
| One, full | 200 to 400 | 12 to 15 | |
| Three, at 220,000 appends a second, 0.3 ms apart | 2,700 | 26 to 29 | 2.1 |
| Four, at 280,000, 0.6 ms apart | 1,400 | 25 to 26 | 3.6 |
| Four, not spaced | 6,000 to 8,500 | 29 to 30 | 1.6 to 2.4 |

A loop with time to spare uses it for more and smaller turns, so its processor time says little about what it could serve. With several loops the machine's 16 virtual cores were also all in use, and every part of the profile was slower alike.
Spacing such loops would improve the figure by a tenth or more, but only by leaving cores idle that nothing else wants, so we did not.
