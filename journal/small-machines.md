# What a small machine is short of

**Problem.** Everything had been measured on one 32-core machine. The customer may have one core a node.

**How it was looked at.** Twelve nodes on one-core and twelve on two-core virtual machines, side by side, at a node's full share of Hearthline, with a sampler of
`/proc` on each and async-profiler on some. [The runs](runs/machines.md) are listed elsewhere. They were repeated as fixes came.

**Of one core the JVM got about 40%.** The hypervisor took 20%, and the kernel and the network's tunnel the rest, all in step with packets, flushes and wake-ups
(20,000 to 30,000 context switches a second). Inside the JVM, in percent of a core, on an ordinary node at factor 1:

| | 2563099 and the client's fix, one core | 12f4588, one core | 12f4588, two cores |
|---|---|---|---|
| the loop | 13 | 17 | 21 |
| reading history | 13 | 4 | 4 |
| the journal; flushes a second | 5; 300 to 600 | 5; 200 to 400 | 10; 650 to 1,000 |
| compiling, minutes after the start; early in a wave | 2 to 10 | 2 to 8; 15 | 3; 5 to 14 |
| collecting | 3 | 1 | 1 |

**Wrong guesses.**

- That the hot streams' nodes would be the ones to fall. They batch well, and kept up at 5,500 appends/s. Ordinary nodes fell, on their queues of reads.
- That a cluster which falls behind would catch up when the cause had passed. Three separate loops kept it down: [retries](bugs/retries-keep-a-cluster-down.md), reads that nobody
  was waiting for any more, and [compaction](bugs/starved-compaction.md).
- That the senders would limit a wave. The new nodes did, and then the hot streams.

**Tried and not taken.** Two nodes of each size had each setting, so these are rough. G1 and the serial collector, with huge pages, paused 13 to 48 ms every second or two. The first compiler
alone made the loop half as dear again. Compiler threads at nice 10 took a quarter as much of a full core, but the loop then stayed 40% dearer for minutes. A minor collection every 10 s
instead of every 2 saved about 3% of a core, and was taken.

**A subscription's window** of 128 KiB is 60 ms of a hot stream, and credit is returned at half of it. Those tails fell seconds behind whenever a round trip took 30 ms. The runner now asks
for 1 MiB, and in the next run they kept up; that run also had other machines and a later commit. The default is unchanged, since it is also the bound on what a slow subscriber holds.

## At full size

The same load a node, on 160 two-core machines, at 5a50ba5. It was expected to look like the half-size run, with a cheaper wave. It was worse in every figure but correctness. More wrong guesses:

- **That runners could be fewer if they were bigger.** Twelve of eight cores were chosen to keep the count of machines down. A runner's limit was its network tunnel, which is one thread, and the first attempt was lost to that.
  With 32, each still handled 150,000 packets a second, where 12 at half size had handled 175,000: the more connections, the fewer requests to a packet.
- **That sharing a strained target's floor among its senders would only protect that target.** With 140 senders and 20 targets nearly every sender had a strained one, and has one pace for all. They copied at 0.6 MB/s against a floor of 4.
  The new nodes' mean append fell from 27 ms to 10, but 99% of the wave took 355 s, where all but four streams of the half-size one had taken 175. It was taken out again in 88aa753, which has not been run at this size.
- **That a node which can carry its load can be restarted under it.** [One could not](bugs/restarted-into-a-crowd.md).
- **That a small wave is a cheap one.** One for a single node's streams goes through every record to count them, and a later wave waits for it.

Among 195 machines a few were always slow, and a p99 over all of them is those few. Two runners of 32 moved the merged p99 before the wave from 125 ms to 1,442. So the results give the nodes' own histograms too.
