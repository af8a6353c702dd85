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

## What is left

- An append still allocates 11 KB, two thirds of it copies of its bytes: in frames, journal batches and seals. Those buffers could be reused.
- A stream that is loaded for one append still makes a replica and a leader, and is folded afterwards. It could be folded first.
- A row's ids are still objects of their own, and are the loop's largest single miss.
- Adding events to a state's bytes without decoding it would save about 3% of the loop, by the profile. That is not worth a second writer of the format.
- Only elections and pre-votes have the narrow `LocalNode`. `LeaderTerm`, `Acceptor` and `Move` still take the whole shard, and moves are tested only in the simulator.
