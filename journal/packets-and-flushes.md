# Fewer packets and flushes, and what they cost in latency

**Problem.** A node spends over 23,000 packets and 1,100 flushes a second on 1,560 appends. The aims were 16,000 and 350 on a busy four-core node, and 4,000 appends a CPU-second in `bench` with a p99 of 5 ms. No change was to raise the append p99 of a wave.

**Outcome: only the shared socket was kept, and all three aims are missed.** Every way to the aims raises the p99. The others are in [a patch](variants/beat-and-spaced-flushes.patch) against `a72d4247`, with the rigs.

## Each change by itself

The prototypes took turns within one run on a quiet 32-core machine. Under 0.1% was stolen, and the load's lag p99 was at most 0.5 ms. One node had its share of Hearthline beside its real peers, and its turns were 0.65 ms apart, as on four cores.
Each cell is one window of 4 s, at factor 1 and then at factor 3. The first row came first, while the compiler was still at work, so the rows for pings and pages are a better baseline for the processor. Times are in ms.

| | packets | flushes | processor, ms a second | append p50 | append p99 | delivery p99 |
|---|---|---|---|---|---|---|
| As it was | 29,000; 30,900 | 1,410; 1,350 | 699; 796 | 2.6; 2.5 | 4.0; 4.7 | 7.6; 7.7 |
| Flushes 3 ms apart | 24,300; 28,100 | 330; 320 | 554; 704 | 4.2; 3.8 | 6.8; 6.0 | 9.4; 8.9 |
| That, with turns 0.3 ms apart | 27,300; 29,800 | 330; 330 | 612; 713 | 3.6; 3.2 | 5.0; 5.2 | 5.4; 5.8 |
| Deliveries held for 20 ms | 27,500; 29,100 | 1,410; 1,370 | 609; 687 | 2.4; 2.4 | 4.1; 4.0 | 24; 25 |
| **One socket for a pair** | 25,700; 26,600 | 1,420; 1,340 | 611; 729 | 2.4; 2.4 | 3.7; 6.0 | 7.6; 7.5 |
| Clients' pings ride with requests | 29,500; 30,400 | 1,410; 1,370 | 641; 679 | 2.5; 2.4 | 3.8; 3.9 | 7.7; 7.5 |
| All pages are read on the loop | 29,000; 30,600 | 1,380; 1,350 | 650; 732 | 2.7; 2.5 | 4.4; 4.6 | 8.0; 7.6 |
| A beat of 2 ms | 19,700; 24,100 | 500; 500 | 554; 642 | 4.4; 4.0 | 6.1; 6.8 | 6.0; 6.8 |
| A beat of 3 ms | 17,100; 21,200 | 330; 330 | 542; 641 | 5.9; 4.5 | 8.8; 8.0 | 8.9; 8.1 |
| That, one socket and held deliveries | 13,700; 16,800 | 330; 330 | 455; 563 | 5.8; 4.4 | 7.5; 7.6 | 28; 28 |
| Turns not spaced | 36,200; 33,300 | 1,810; 1,710 | 898; 946 | 1.5; 1.5 | 2.7; 5.0 | 2.8; 5.0 |

With a beat, a loop lets requests in and flushes once in each period, and only peers wake it in between.

The load of `bench` ran on eight nodes at factor 3, with three turns of 3 s for each setting. The lag p99 was at most 1.1.

| | appends a CPU-second | append p50 | append p99 in each turn |
|---|--:|--:|---|
| As it was | 2,750 | 1.4 | 4.3, 3.4, 2.8 |
| One socket for a pair | 2,690 | 1.4 | 3.1, 3.1, 2.8 |
| All pages on the loop | 2,760 | 1.4 | 3.6, 3.2, 3.7 |
| Flushes 1.5 ms apart | 3,200 | 1.9 | 4.2, 4.3, 3.6 |
| Turns 0.5 ms apart | 3,470 | 2.4 | 4.5, 5.0, 4.7 |
| A beat of 1 ms | 3,670 | 2.8 | 6.1, 4.8, 4.6 |
| A beat of 2 ms | 4,370 | 3.6 | 6.9, 6.1, 6.1 |

Then `bench` ran its wave on twelve cores, to see whether the saving pays where cores are scarce. The first three rounds were spoilt by a cold start, with a p99 of 7 to 88 whatever the setting. The last column is the fourth.

| | append p50 | append p99 |
|---|--:|--:|
| Turns 0.65 ms apart | 3.7 | 4.6 |
| That, with flushes 1.5 ms apart; 3 ms | 4.5; 4.8 | 5.2; 6.8 |
| Turns 1.3 ms apart | 5.0 | 6.5 |
| A beat of 2 ms; of 3 ms | 5.5; 6.2 | 8.3; 8.5 |

## The verdicts

- **Spaced flushes and the beat** reach 350 flushes, and the beat reaches 4,000 appends a CPU-second. They add 0.5 to 5 ms to the p99, on a busy machine too. So we did not build the forms that follow the load and stop under a fault.
  We had guessed that a beat would beat spaced turns, since an append waits for it twice and not four times. It lies on the same curve as [all the earlier rules](filling-a-batch.md).
- **Held deliveries** save a twentieth of the packets, and triple the time until a reader sees a message.
- **Riding pings** saved nothing that showed.
- **Pages on the loop** saved 400 to 700 wake-ups and no processor time, even with no check that the page was cached.
- **The shared socket** saves 11 to 14% of the packets and makes nothing wait. It saved no processor time that showed on loopback. We kept it because a packet costs several times as much [on small virtual machines](small-machines.md), where we have not timed it.

**A profile** of five nodes at 1,000 appends a second each, on shared cores, had nothing to take. The loops had 53% and the journals 18%. No Java method had 1% of its own, and most of the cost is paid for each wake-up, send and flush.
Direct I/O would save about 8 of a flush's 55 µs.

## The shared socket

Sharing was [removed once](bugs/one-loops-cut-lists-all.md), because a node that could call but not be called was up for some peers and down for others. Now both nodes still dial, and the borrower sends a mark on its own socket every 100 ms.
On the borrowed one it tells the lender to read no further until the mark before has come. So its frames stop within 200 ms of its own socket, and the first mark keeps them in order as they change sockets (`SocketLoan`).

The borrower asks on its own socket, and takes the one on which the answer comes. The first plan had the lender offer its socket. But an old process with the same id could then have drawn the frames that were meant for its successor.

On shared cores, the finished code took a node's bare acknowledgements with its peers from 1,300 a second to 310. Its p99 there was 39 and 102 ms against 20 to 76, between builds that differed in more and on a crowded machine.
So one commit ran once with the sharing and once without: the p99 was 15 to 18 ms against 21 to 27, and the packets 15,600 against 16,300. Neither run settles the latency.

The promise check ran for five minutes of cuts, one-way links, lossy links, pauses and deaths, on four cores where it asks for six. It broke promises 12, 28, 34 and 57, and broke the same four with the sharing switched off.
The first and third were at the cold start. The second was the known issue of a link that drops large packets, and the last was gRPC connections that nodes dropped during the faults.

## A second look, for savings that make nothing wait

We found none that is large. In `bench`'s load a loop's time is 27% `send`, 18% reading and decoding, and 11% sleeping and waking. Of its Java code no class has 2%.

- **Bare acknowledgements between nodes** are still about a fifth of their packets. By our reading of Linux, it acknowledges at once when a read empties a socket that has had two small segments since it last sent, whatever `TCP_QUICKACK` says. Leaving a byte unread would avoid that. It was not built: it needs our own reading in place of Netty's, and with packets of 1,500 bytes most of those acknowledgements would be due anyway.
- **Asking two witnesses, or one follower**, would save up to a third of the frames, but gives up the quicker answer. It was not tried again.
- **[Cores of their own for the loops](loops-on-one-core.md)** help only where nodes share a machine.
- **[Flushes 1 ms apart while they run back to back](variants/crowded-flushes.patch)** are the cheapest trade, and never slow a lone writer. On 16 shared cores they saved 9% of the loop and the journal under `bench`'s load, and 4% under Hearthline's. The median rose by 0.2 and 0.45 ms, and the p99 went from 5.5 to 5.0 and from 10.4 to 11.8. They were left out, since the main job is judged by its latency.
- **[Deliveries in rounds](deliveries-in-rounds.md)** help the appends, and save no processor time.

So the aims remain a trade. These settings took turns of 0.3 s, 16 times each, under `bench`'s load at factor 3 on eight nodes. Nothing was stolen, and the load's lag p99 was at most 1.3 ms. The p99 is the median of those turns'.

| turns apart, ms | flushes apart, ms | loop + journal, ms a second | packets sent | append p50 | append p99 |
|--:|--:|--:|--:|--:|--:|
| 0 | 0.5 | 511 + 194 | 10,430 | 1.35 | 3.8 |
| 0.19, as in the release | 0.5 | 490 + 187 | 9,630 | 1.57 | 3.6 |
| 0 | 1 | 492 + 133 | 9,810 | 1.56 | 3.7 |
| 0.35 | 0.5 | 390 + 187 | 8,670 | 1.94 | 4.0 |
| 0.5 | 0.5 | 342 + 181 | 7,990 | 2.21 | 4.0 |
| 0.35 | 1 | 380 + 125 | 8,290 | 2.11 | 4.4 |
| 0.35 | 1.5 | 378 + 93 | 7,960 | 2.38 | 4.7 |
| 0.5 | 1.5 | 326 + 93 | 7,310 | 2.69 | 5.4 |
| 0.65 | 3 | 272 + 56 | 6,170 | 3.73 | 6.0 |

The rest of `bench`'s servers take about 185 ms a second for each node, so 4,000 appends a CPU-second need a sum of 440 here. Only the last two rows have that, and their p99 is over 5 ms.
The release's spacing accounts for 4% of these threads' time, which is about half of what [the twentieth](runs/performance-before-0.4.0.md#a-twentieth-of-hearthline) had lost since. The rest was not found.
