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
