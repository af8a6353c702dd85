# How long to wait to fill a batch

**Problem.** A turn pays for a poll, a write to each peer and client, a wake-up of the journal's thread and a flush, whatever it carries. On a two-core
virtual machine a node made 900 flushes and took 10,000 packets a second for 1,450 appends. But an append passes through four turns, so waiting is paid
four times.

**Tried**, all in `Linger`, which spaces a loop's turns by feedback. The last two columns are Hearthline's load at scale 0.05 on a quiet 32-core machine,
at factor 1; one run each.

| | rule | what happened | p50, p99 in ms | server cores |
|---|---|---|---|---|
| 1 | Never wait. | The baseline. A turn carried about one message. | | |
| 2 | Keep the loop's own processor time to 35%, up to 1.5 ms (`f1c0d13`). | Never engaged on small machines, where the loop is 20% busy and the cost is in the kernel, the journal's thread and the hypervisor. | | |
| 3 | Keep the loop to 25% and the machine to 45%, up to 2 ms (`2b3691c`). | Engaged on hot streams' nodes even with cores to spare. | 2.1, 5.9 | 4.1 |
| 4 | The loop to 45% and the machine to 55%. | | 1.0, 2.8 | 4.2 |

**Chosen:** 4. Against 3 it halves the latency and costs next to nothing.

**The price.** Below saturation the loops stay about 45% busy whatever the rate, so processor time for each append looks poor until the spacing reaches
its limit: 13,400 appends a CPU-second at 200,000/s, and 21,000 at 300,000/s. And on two cores a node at factor 1 still flushed 850 times a second under rule 3.

**Wrong guess.** That a fixed spacing would do: [waves-under-load](waves-under-load.md) tried 0.3 ms.

**In a wave**, never waiting halved the median and made the p99 worse: a third of a hot stream's loop went on system calls. Letting a loop be 60% busy instead of 45% showed no gain, in two runs against one, and was taken back.

## The second design: one formula, and fewer loops

**Problem.** Rule 4 was three thresholds and an integrator. In a wave on 32 cores it went to its 2 ms with twelve cores idle, and the median append took 8 to 11 ms. On four cores it hardly engaged, and
the kernel took three times as much as user code. A profile of `bench` showed that three quarters of a node's processor time was the kernel's, at about 100 µs for each wake-up of a loop.

**Fewer loops first.** With two loops, half of all requests cross to the other, and every peer and client gets two frames where one would do. These are single runs of `bench` on a quiet 32-core machine, with 110,000 streams unless marked.

| loops a node | p99 before; during; after, ms | loops' cores after the wave | appends a CPU-second |
|---|---|---|---|
| 2 (200,000 streams; 7% stolen before the wave) | 15; 18; 4.4 | 6.1 | 2,207 |
| 2, and no spacing of turns or flushes | 8.5; 14; 4.4 | 6.0 | 2,167 |
| 1 | 7.5; 11; 5.3 | 4.0 | 2,750 |

So the default went from half the cores to two thirds of those beyond the first four.

**Then the spacing.** The rules below took turns, a second each, within one run of `bench` with one loop a node, so that all met the same machine. A steady phase gave each only two seconds, and its p99 is rough. Their code is in [variants/ways-to-linger.patch](variants/ways-to-linger.patch).

| rule | factor 1: p50, p90, p99 | in the wave | factor 3 | loops' and journals' cores at factor 3 |
|---|---|---|---|---|
| Rule 4 | 2.4, 3.5, 10 | 3.0, 5.3, 17 | 1.6, 2.6, 4.9 | 3.9 + 1.4 |
| Never wait | 2.4, 3.2, 8.7 | 2.8, 4.8, 10 | 1.5, 2.3, 4.6 | 3.9 + 1.5 |
| Wait while a flush is under way, 1.5 ms at most | 3.0, 4.0, 7.0 | 3.9, 5.9, 9.0 | 2.4, 3.5, 5.0 | 2.5 + 1.5 |
| 0.5 ms | 3.6, 4.7, 8.4 | 4.0, 6.2, 15 | 2.3, 3.1, 5.1 | 2.7 + 1.4 |
| 1 ms, but the disk's answer ends the wait | 3.3, 4.4, 7.3 | 3.9, 6.0, 11 | 2.5, 3.5, 5.3 | 2.5 + 1.4 |
| 1 ms | 4.4, 5.6, 7.9 | 5.4, 7.7, 16 | 3.1, 4.1, 5.5 | 1.9 + 0.9 |
| 1 ms, and then until the flush ends | 4.5, 5.7, 8.1 | 5.2, 7.2, 10 | 3.4, 4.6, 6.7 | 2.0 + 0.9 |

**Wrong guess.** That waiting for the flush would be free, since nothing can be flushed meanwhile anyway. It also delays what goes to peers and what comes back, and it lies on the same curve as a fixed spacing.
Every rule does: a millisecond halves the cost and adds about two to an append. So the rule can be the simplest, and the only question is when the trade is good.

**Chosen.** It is good when threads queue for cores. `Linger` is now 2 ms × (busy ÷ 0.7)^√cores, which has roughly the shape of that chance in a queue with so many servers. The busy share is the whole machine's, so
dear packets and flushes raise it wherever their cost is paid. A loop's own share is left out: one that is full batches by itself.

**The price.** On a machine with idle cores nothing is saved, so `bench` stays below 4,000 appends a CPU-second, which a spacing of 1 ms would reach. We preferred the latency.

**Not built: folding loops at run time.** A node with four loops pays for four at any load. On five nodes of three loops, 20,000 appends a second took 6.1 cores of loops without spacing, and 3.2 at 1 ms, where the median rose from 1.8 to 4.1 ms.
Running all shards on one thread while the load is light would need sockets to move between threads, and the shards' frames to be merged.

**Bare acknowledgements.** A link to a peer carries data one way, and Linux answered each of its frames with a packet: 1,500 for 1,500 in a test on loopback. With `TCP_QUICKACK` turned off after each read it sends 750, so a quarter of
the packets between nodes are gone. Connections that carry both directions would save the other 750, but would change what a closed link means, and were not built.

**On separate four-core machines** the formula gave 0.55 to 0.8 ms under Hearthline's load. It was switched between nothing, that and double every ten seconds, four times. The median append took 4.1 to 5.3 ms, 4.8 to 6.6 and 5.5 to 6.7, and the machines
were 43%, 36% and 33% busy. The p99 followed the time that the hosts stole, and not the spacing. So it stayed.

**Spacing flushes instead** is the cheaper trade, and the next thing to try. The journal keeps them 0.5 ms apart. At factor 3 in `bench`, 1 ms raised the median from 1.6 to 1.8 ms, left the p99 at 5.1, and cut the journals from 1.5 cores to 1.2; 1.5 ms gave 1.9 ms and 0.9 cores.
That was one run, before witnesses were asked in parallel, so the default was not changed.

**Writing straight to the socket** (`DirectWriter`) and turning off Netty's leak detector were not timed by themselves. A prototype of the first had saved 9% of a node's time.

## Fewer packets

**Problem.** On separate two-core machines a node had 18,000 packets a second. It sent 1,800 frames to peers, every second of which drew a bare acknowledgement, and 5,300 to clients, of which 3,400 were single deliveries.
On 32 cores, where nothing was spaced, three nodes' loops spent over 70 µs on each of 100,000 appends a second.

**Shared sockets.** A loop now answers on the socket that the peer's loop has dialled, if the caller gives the address that the registry has for it. Each direction still begins and ends by itself, so a closed link means what it did.
When both dial at once, the higher id gives its socket up, and holds its frames until the other has read the last.
**This was taken out again**, after the promise check's `one_way` failed, in which a node can make connections but takes none. Whether a loop then kept its link depended on which end had dialled, so a node could be
[up for some loops and down for others](bugs/one-loops-cut-lists-all.md). With a socket for each direction, every pong shows that both nodes can be called. The code is in commit 287356ec, and its removal was not timed.
That episode is the only test: a system test with proxies passed with and without the sharing, and was not kept.

**Deliveries.** Packets that carry only a tail's events are kept eight turns apart on each connection, and 6 ms at most (`DeliverySpacing`). That was not timed by itself, and `bench` has too few tails to show it.

**Busy loops** are now spaced on any machine, by 2 ms × (busy ÷ 0.5)⁴, and at most 0.4 ms for each loop of the node. This takes back part of the choice above.

These are single runs on a quiet 32-core machine, with [probes](loop-stalls.md) running.

| the load of `bench`, at factor 1 | p50, p99 in ms | loops' cores | appends a CPU-second |
|---|---|---|---|
| Before, in an earlier series | 1.6, 4.1 | 4.3 | 2,768 |
| Shared sockets | 1.4, 4.0 | 4.0 | 2,885 |
| That, and both kinds of spacing | 2.1, 4.7 | 3.0 | 3,413 |

| 20,000 appends a second at factor 3, on five nodes of one loop | p50, p99 in ms | servers' cores |
|---|---|---|
| Before, with 1.7 cores stolen | 2.3, 7.7 | 4.7 |
| With all three | 2.1, 4.6 | 3.9 |
| The same | 2.1, 5.4 | 4.0 |

A quarter of what is left is the journals, at 1.1 to 1.6 cores, and a flush alone has a p99 of 2.5 ms there. Nodes of several loops were not in these runs.

## Busy loops are not spaced after all

**Problem.** With those changes `bench` had a median 0.6 to 0.9 ms higher, a higher p99 after the wave (B), and twice the delivery p99. They had only been timed together.

The variants took turns, 210 ms each, within each of three runs of `bench` with 170,000 streams on a quiet 32-core machine ([the patch](variants/spacing-and-long-turns.patch)).
Under 0.4% was stolen, and the load's lag p99 was 0.6 to 1.9. Times are in ms. Lists are of the three runs, and single figures are their median.

| | p50 at factor 1 | p99 in the wave | B | delivery p99 after it | servers' cores after it |
|---|---|---|---|---|---|
| As it was | 2.22 | 10.6, 6.3, 6.3 | 4.5, 4.3, 3.8 | 6.7 | 5.8 |
| Deliveries not spaced | 2.26 | 8.0, 6.7, 6.3 | 5.1, 4.4, 3.8 | 4.2 | 6.0 |
| **Busy loops not spaced** | 1.54 | 10.5, 6.4, 5.6 | 3.6, 3.6, 3.1 | 3.3 | 7.0 |
| That, without `Spreader` | 1.56 | 10.0, 6.6, 5.3 | 3.7, 3.7, 2.9 | 3.5 | 7.0 |
| That, with flushes not spaced | 1.53 | 10.6, 6.2, 5.3 | 3.4, 3.9, 3.2 | 3.2 | 7.0 |
| That, with flushes 1 ms apart | 1.84 | 17.0, 7.4, 5.5 | 5.5, 3.6, 3.4 | 3.5 | 6.4 |
| That, with new requests let in every 0.5 ms | 1.77 | 10.4, 7.5, 5.7 | 3.7, 3.6, 3.6 | 3.9 | 6.9 |
| The same every 1 ms, with flushes not spaced | 1.97 | 9.0, 6.7, 5.4 | 3.9, 3.8, 3.7 | 3.7 | 6.7 |
| Turns always 0.2 ms apart, deliveries not spaced | 1.83 | 10.8, 7.6, 6.0 | 3.7, 3.6, 3.3 | 3.6 | 6.7 |

**Chosen:** the third row. Spacing busy loops cost 0.7 ms at the median and in B, to save a sixth of the processor on a machine that had twenty cores idle. It caused the late deliveries too, since their gap is eight of the loop's.
So `DeliverySpacing` stays as it is. Four-core machines lose nothing: at full size the machine's own load kept their turns 0.6 ms apart or more, and this rule gave a lone loop 0.4 at most.

**The price.** `bench` serves about 2,900 appends a CPU-second again. And B fell by more than the wave's p99 did, so the limit of B + 2 is missed by more.
Nodes of several loops pay more. Three nodes of four loops each, with the two rules taking turns in one run at each rate, and under 2% stolen:

| appends a second | busy loops spaced: p50, p99; cores | not spaced |
|---|---|---|
| 20,000 | 1.6, 11; 7.2 | 1.7, 11; 6.9 |
| 150,000 | 7.0, 15; 6.5 | 2.3, 13; 11.2 |
| 500,000 | 13, 115; 13.0 | 8.3, 68; 14.6 |

Those cores were idle anyway, and the difference shrinks as the loops fill.

**Wrong guess.** That holding only new requests would be the better trade, since an append would wait once and not four times. Every frame still wakes the loop, and at factor 3 it saved next to nothing.

`Spreader` made no difference here. It stays because it does when the registry is what limits a wave, and answers in large batches.
