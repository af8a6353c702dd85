# Rows and flights

**Problem.** At saturation an append at factor 3 cost 68 µs of processor time over its three nodes, against a roofline of 3.2. [An earlier round](cost-of-an-append.md) had left
"another shape" as the only way on. A new profile, of three one-core nodes with a million streams, agreed. The loop took half of a node and the young collector a quarter. In the loop no method stood out but first touches of objects.
A third of the loop went to receiving messages, a fifth to sending and retiring leaders, and an eighth to loading and evicting replicas that no longer fitted.

## The design

A prototype had kept settled replicas as flat rows, and reached a quarter of the cost. It made rows a second home for a stream, with their own sealing, their own table of ids, and their own reads and tails.
A row left by being sealed and loaded again. That is two of everything, and each needed a safety rule.

**Chosen:** a row is only a *folded* replica: its encoded state, the events since, and a few numbers. It can take the usual append and nothing else. Whatever else is asked of the stream unfolds it at once, in memory.

| question | the prototype's answer | this one |
|---|---|---|
| How does a row leave? | Its entries land, it is sealed, and it is loaded from storage. | It is decoded where it is. Open appends go to a `Leader`, which takes their answers like any others. |
| How is it sealed? | By a second sealer, which `sealAll` and the journal must both remember. | It waits in the same queue, and its state is decoded, grown and sealed by the same code. |
| How are retries known? | By one table of prints for each loop. | The row keeps the leader's `RecentIds`. It can only say "surely new", so the rule is not written twice. |
| How is it read? | By a read-only decoding, with rounds of its own. | It is unfolded, and folded again a tenth of a second later. |
| How does it serve tails? | They hang on the row. | The same, but only while all have caught up. One that falls behind unfolds it. |
| How does a hot leader become a row? | Its appends are held for a round trip. | It does not. It batches many appends in a turn, and its objects are in the processor's cache. |
| Who sends flights? | Rows, and a second kind of leader. | Everyone. An entry is the short form of the old message and a bit is the short form of its answer, so a leader of either form can have followers of either. |

The model needed one new step, `followBlind`. It holds, and fails if its promise, its position or its proof is left out of the test. Thirteen planted bugs cover the rest; six of them are noticed only by a scenario's own assertion or by a lack of progress.
The first 150 seeds of the simulator passed on the first run, which is the best argument for having changed no rule.

## Measurements

Three nodes of one core and one loop each, at factor 3, with 200-byte events, Zipf 1.0 and 3,000 appends outstanding. The cores were shared with much other work, so only the pairs mean anything.
Costs are µs of processor time for an append, over all nodes, without the compiler. `4a236d43` and the result ran alternately. The result also has that day's changes to storage and to the loop.

| streams | | `4a236d43` | with rows and flights |
|---|---|---|---|
| 300,000 | cost | 49.1, 46.9, 41.2 | 29.0, 26.6, 27.2 |
| | of which the loop | 31.5, 30.9, 28.5 | 19.9, 18.1, 18.6 |
| | of which the collector | 8.6, 7.3, 5.0 | 1.8, 1.7, 1.5 |
| | appends a second | 50,000; 52,000; 59,000 | 85,000; 93,000; 92,000 |
| 1,000,000, two pairs only | cost | 67.4, 83.3 | 55.0, 44.6 |
| | replicas loaded for an append | 0.22, 0.27 | 0.27, 0.13 |

So the gain is 1.5 to 1.8 times while the streams are in memory, and 1.2 to 1.9 times when many must be loaded. **The goal was four times, and it was missed.**

| load | appends that a row led | entries that a row followed |
|---|---|---|
| Saturation, 300,000 streams | 52% | 96% |
| 6,000 a second, three tails on each of 40,000 streams, no reads | 77% | 97% |

The rest belong to the hottest streams. The goal of 90% in `hearthline.json` was not measured, and will be missed too: at a small scale, most of its appends go to two hot streams.

The steps were not timed alone in pairs. Single runs with 500,000 streams gave 47 for rows that were unfolded to be sealed, and 28 to 30 once they were sealed in place, on a machine whose other load had changed meanwhile.
In the profile, sealing fell from 23% of the loop to 14%. On a quiet 32-core machine, the first form gained 2% in `bench`, where three quarters of a loop's time is the kernel's.

## Wrong guesses

- **Folding costs a wave nothing.** In two clean pairs of `bench`, the first form raised the wave's p99 from 12.7 and 13.4 ms to 15.6 and 14.4. All that a tick brought was folded at once, and the arenas took arrays of 1 MiB.
  Now a turn folds 32, and a segment has 128 KiB. That pair was not run again. In a later wave of 120,000 streams with a timer around each step of a turn, no step of folding or evicting took over 4 ms of processor time. Growing the sealer's queue took 5, and one call of the sealer 9.5.
- **Sealing by unfolding is cheap enough.** It was the simplest form, and took over a fifth of the loop.
- **Walking the rows' chains side by side hides their misses.** The walk costs about what it saves, since most events lie in a few long chains.
- **Old planted bugs go on being caught.** The scenario for an owner that asks no witness now ran on a row, and missed the bug in the leader. Each form now has its own.

## The second round

With a million streams in memory, an append cost 28 to 36 µs. The loop had 60% of that, storage's threads 30% and the collector 8%. Sealing was a quarter of the loop, half of it cache misses, and a third of all allocation.

| change | why |
|---|---|
| A row's state is spliced (`StateSplicer`). | Decoding and sealing copied each event five times. It is a second writer of the format after all, so a test requires the same bytes from both, and any unusual case still takes the old way. |
| A busy row's events lie together, and an arena has no object for a segment. | Each link of a chain cost three misses in a row. |
| Open rows are found by a slot, and fetched before their bits are taken. | They had left the cache by the time of the answer. |
| The index of rows and the sealer's queue grow in parts. | Each held the loop for milliseconds when it doubled. |

These were timed together, on three one-core nodes of a busy machine, in one run each with three successive windows. The third ran under the profiler of allocation. Costs are in µs for an append.

| | before | after |
|---|---|---|
| The loop | 18.7, 21.1, 20.4 | 16.8, 17.0, 20.1 |
| All threads but the compiler's | 27.5, 31.9, 32.8 | 26.1, 27.1, 37.8 |
| KB allocated | 11.9, 13.5, 13.6 | 10.0, 10.4, 12.2 |

In the profile, sealing fell from 15.6% of a node to 8.1%. What remains is flat: no method has 3%.

A stream with a tail used to be unfolded once a minute, to confirm its ballot. At Hearthline's rates that came in bursts of 0.26 rounds for each append. A commit on the row now counts instead.
[Keeping idle rows](keeping-rows.md) and [a collapse under overload](bugs/slow-flush-taken-for-loss.md) have entries of their own.

**Tried or weighed, and dropped.**

- *Rows outside the heap, in huge pages.* As a bound on the gain, we ran G1 with and without huge pages. The loop cost 16.0 and 16.4, against 18.9 under ZGC, in one run each. So the collector's barriers matter more than the pages.
- *Hot streams as rows, to lead 90% of appends that way.* In the profile, leaders took 0.29% of a node for each hundredth of the appends, and rows 0.55% with their seals. A hot leader batches, and is in the cache. Rows would raise the metric and save nothing, and a stream in mid-move cannot be one anyway. **That target stays missed.**

## What is left

- An append still allocates 10 KB, much of it copies of its bytes in frames and journal batches. Those buffers could be reused.
- A stream that is loaded for one append still makes a replica and a leader, and is folded afterwards.
- A row's ids are still objects of their own.
- `LeaderTerm` and `Move` still take the whole shard, where elections and the `Acceptor` have narrow interfaces and unit tests.
