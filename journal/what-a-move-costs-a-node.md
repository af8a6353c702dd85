# What a move and a copied byte cost a node

**Problem.** A wave should take 75 s at a twentieth of Hearthline in place of 117, with the same append p99. The pace can only ration what a wave costs, so we looked for what that is, and for what appends wait behind.

**Outcome.** A long copy is now read once for all its targets, and leaves a quarter of the garbage. A first wave takes about half the processor time. **No gain in the p99 is proven.** Relaying through the first target and finer slices of work were not taken.

## The account

Ten nodes on separate four-core machines ran a twentieth of Hearthline six times, at 7cc122e0c and with early versions of the new pace. We regressed the use of each old node's machine, in 3,015 readings 2 s apart, on what its node did.
The hosts stole up to 29%, and a regression shows company, not cause. Each node both sent and received moves, so a move's figure covers all three of its nodes. Small negative figures are shown as 0.

| ms of processor | the whole machine | the node's process | its loop | reading | the history channel | spills | the loop's wait for a core |
|---|--:|--:|--:|--:|--:|--:|--:|
| A MB sent | 4.5 | 4.5 | 0.85 | 2.3 | 1.25 | 0.3 | 2.3 |
| A MB received | 12.8 | 9.6 | 1.3 | 0.2 | 2.0 | 3.7 | 5.0 |
| 1,000 moves | 212 | 202 | 165 | 0 | 0 | 14 | 88 |
| A core's second in `HeapPager` | 1,270 | 1,320 | 42 | 55 | 24 | 17 | 503 |

[The rig](variants/wave-cost.py) has three nodes under Hearthline's load, and subtracts what they use with no wave. These counts are from it:

| at 7cc122e0c | a short move | a MB that is sent, and received |
|---|--:|--:|
| Reads of history | 0.5 | 7.3 |
| Packets; wake-ups of threads, with no load | 0.5; 2.1 | 40; 77 |
| Bytes in the journals | about 4,000 | none |
| Garbage | tens of KB | 2.1 MB at the sender, and 1.2 at the target |

Under load a wave added no flushes and no packets. It made turns longer, so there were fewer of both.

**The limit.** In a wave of 75 s, a node makes 480 moves a second and copies 9 MB/s each way. That is 8% of its loop for the moves, and 2% for the bytes. So **moves cost the loop, and bytes cost memory and the disk.**
The mean is too small to explain a p99 by itself. Two things come in bursts, and both grow with the pace:

1. **The heap grows.** A node collects every 15 s, so its heap is 15 s of garbage. Each old node that we looked at grew by 0.6 to 1.7 GB in its wave, in bursts of a few seconds just before a collection. Fresh memory is dear on virtual machines, and a core's worth of `HeapPager` went with 7 ms more of loop delay. A node that refused appends did so while it grew by 1.6 GB in 8 s.
2. **The code is cold.** In a node's first seconds of moves under little load, a third of its loop's time was in interpreted or profiled code. The compilers took 300 to 400 µs for each move, which is twice what the loops did. The rehearsal had only 100 first terms, and the optimizing compiler wants 5,000 calls.

## What was changed

### Each piece is read once

The leader kept only the last piece for a second target, but the pacer grants each target up to eight in a row. So **nothing was ever shared**, and a hot stream that went to three new nodes was read and checked three times.
A piece is now kept until every live member has been sent it, within 16 MiB for a stream. `Page` also reads through a buffer that its thread uses again.

| two targets | before | after |
|---|--:|--:|
| Reads for a MB that is sent | 7.3 | 3.7 |
| The sender's garbage for it, MB | 2.1 | 0.5 |
| Its readers' processor time, ms, in three runs each | 2.2; 2.4; 2.1 | 1.6; 1.3; 1.2 |

Targets that drift over 16 MiB apart share only a part. We did not make the quicker one wait, since `Move` would have to learn not to blame it. **The price** is up to 32 MiB a loop, where it was 16, and 240 KiB for each reading thread. The first form had [a bug](bugs/kept-piece-held-an-erased-event.md).

### The rehearsal moves 8,000 idle streams

They come last, and by a deadline, so that the compiler has seen the rare branches first. [An earlier try](what-a-wave-costs-appends.md#what-did-not-pay-in-the-first-round) had moved its 6,000 first, and gained little.
The figures are in the next section. A wave still threw away compiled code 68 times in one run. Many of those are calls that have only ever seen the rehearsal's `Host`.

**The price.** On a crowded machine the warm-up took 41 s of processor in place of 25, and it leaves 1.5 GB more garbage. A node that restarts under load pays that too, which we did not time. A node with one core or under 2 GiB of heap keeps the short rehearsal.

### Small things

`StreamLog` rebuilt its steps through Java streams, ballots were compared through method handles, and moving replicas were tried for folding. The profile gave these under a tenth of a move together. The rest of it is flat: some 33 visits to three replicas, with no method over 3%. The gain is within the noise.

## Timed

A quiet 32-core machine ran 23fa5ce3 and the new code in turn, three times each. Every run had three clusters of the rig at once, so that it was about as busy as under a twentieth. The first three rows ran together, and so did the last three.

Each cluster had 4,500 appends a second, 4,000 more to a hot stream, and 60,000 tails. It moved 24,000 short streams in 18 s, and then copied 510 MB in 6 s, both by a deadline. Those waves are all beginning, so **their p99 is far above a paced wave's**, and only comparisons mean anything.
The host stole up to 1, 7 and 0% in the runs of the first three rows, and 3, 0 and 0% in the others. The load's lag p99 was at most 2.1 ms. Every check held in the 17 clusters that ended. One was cut off at 100 s, and we did not find out why.

| | µs of all threads for a move | of the compilers | MB that the heaps grew meanwhile | p99 of short moves, ms | of long copies | afterwards |
|---|---|---|---|---|---|---|
| 23fa5ce3 | 741; 595; 556 | 289; 394; 313 | 1,811; 1,849; 1,448 | 41; 137; 23 | 8.4; 11.3; 5.7 | 4.8; 5.3; 4.1 |
| New, optimizing after 1,000 calls | 700; 661; 672 | 352; 519; 464 | 1,551; 1,803; 1,359 | 43; 112; 13 | 8.8; 11.6; 5.0 | 4.4; 5.7; 3.7 |
| New, with 3 GiB touched at the start | cut off; 404; 439 | 295; 272 | 0 | 49; 11 | 11.0; 4.9 | 6.8; 4.6 |
| New, with the short rehearsal | 617; 534; 528 | 409; 387; 332 | 1,583; 1,066; 1,266 | 46; 30; 13 | 12.3; 8.1; 6.6 | 4.3; 3.6; 3.9 |
| **New, with the long one** | 186; 297; 225 | 109; 159; 101 | 282; 182; 241 | 74; 15; 10.5 | 12.0; 7.5; 6.9 | 4.9; 3.8; 4.3 |
| New, with one step in a slice and grants of 256 KiB | 587; 588; 591 | 403; 337; 375 | 1,331; 1,330; 1,212 | 66; 26; 13 | 20.4; 8.3; 7.9 | 4.4; 3.6; 4.5 |

The long rehearsal won both calm runs and lost the other. It had also grown the heap a few seconds before, which a real wave would not find, so some of its gain may be that of the third row. The long copies came just after the heaps had grown, and cannot show what less garbage gains.

**The fixes since 0.4.0 cost nothing that shows.** With no wave, the three loops used 2,227, 2,265 and 2,163 ms a second at 23fa5ce3, and 2,223, 2,167 and 2,199 now. The readers used 121 to 147 and 129 to 140. Merges took 0.6 to 1.0 ms for a copied MB, and now 0.7 to 0.9. No stream was truncated, so a merge that does cut chunks was not timed.

## What was not taken

| | why |
|---|---|
| The second target fetches from the first | Once a piece is read only once, that would take about 0.8 ms off the owner for each MB, which is 5% of a core at 60 MB/s, and put it on a target. It needs targets in step, a new message, and a way back when the first one stalls. |
| Short streams many at a time | They already share frames, flushes and requests: a move takes half a packet. The rest is each stream's own two ballots, so only a change of the rules would save much. |
| One step in each slice of `Spreader`, and smaller grants | The last row above. |
| Optimizing sooner | The second row. The compilers did more, and the p99 did not clearly change. |
| Touching the heap at the start | It was the best of its three in both runs of short moves, but an idle node must fit in 512 MiB. |
| Collecting sooner instead of growing | Not built. It trades a burst of growth for a third more collections, each of which delays appends too. **It is the next thing to time.** |
| Working out ages off the loop | It is a quarter of a piece's cost to the sender's loop, and so under 1% of that loop. |

## Wrong guesses

- **That sending is what loads an owner.** Half of its cost was reading the same bytes again, and receiving costs three times as much.
- **That a wave's compiling sets off a full collection.** It did once, in a run that kept all dead code for the profiler, and on none of three nodes without that.
