# Where an append waits on separate machines

**The question.** On separate machines, where does an append wait before, in and after a wave, and are the wave's latency limits met within 120 s?

One 32-core machine cannot answer it. There all nodes share one disk's queue, so a wave's writes on one node delay the flushes of every other. They also share
their cores with each other's compilers and with the load, and a packet costs a small part of what it does on a network.

**The smallest cluster that answers it** is `hearthline.json` at scale 0.05: 7 nodes and 3 that join, on four cores each, with three two-core machines for the registry and three four-core ones for the load.
Disks are capped at 125 MiB/s, caches are dropped, and every setting is the default.

## The runs

Each is one run of the unchanged file, on the same machines and with the same three runners. They were not repeated, so they show less than three alternate runs would. Every check held, and nothing failed.
A round trip took up to 2 ms, through a tunnel that used a third of a core on each machine. No machine lost more than 1% to its host in a test of 5 s beforehand, so none was replaced. Under load, the runners' machines lost 3 to 19%. Times are in ms.

| | `7dd8ef1b`, run first | `4a236d43` |
|---|---|---|
| the wave, s; GB copied | 98; 7.9 | 63; 7.2 |
| append p50 before, in and after it | 6.9, 7.9, 6.2 | 10.4, 13.2, 6.4 |
| p99 | 22.0, 21.1, 19.1 | 36.4, 59.6, 19.5 |
| p99.9 | 72, 189, 40 | 130, 315, 47 |
| slowest | 287, 475, 459 | 311, 473, 214 |
| p99 and p99.9 over the whole `wave` phase | 21.6, 64 | 30.1, 135 |
| the hot streams' p99 in the wave; their p99.9 | 21.2, 16.3; 385, 113 | 116, 75; 408, 283 |
| delivery and read-page p99 in the wave | 21.8, 22.8 | 78.8, 42.0 |
| limits missed, of 37 | 9 | 16 |
| the nodes' cores in all | 5.0, 7.3, 5.5 | 6.3, 9.5, 7.2 |
| an old node's machine before the wave: user; kernel, % | 9 to 11; 24 to 30 | 9 to 14; 29 to 41 |
| its journal flushes; its packets, a second | 800 to 1,100; 17,000 to 28,000 | 900 to 1,600; 26,000 to 47,000 |
| stolen from the median machine, % | 4.4, 3.6, 3.9; **5.5** over the `wave` phase | 4.3, 2.3, 1.9 |
| the latest runner's lag p99 | **5.2**, 4.3, 5.0 | **9.4**, 3.4, 3.7 |

The figures in bold are past our bounds for a run that settles anything. The old commit was not run at the new one's pace, so part of the gain in the wave may be the price of its 35 more seconds.

**The limits are not met.** The wave ends within 120 s, and its p99 is within 1.25 B. But that p99 is over 20, B is over 10, and the p99.9 is over 100.

Inside the nodes at `7dd8ef1b`, as the median and the p99, over the seven old nodes:

| | before | in the wave | after | the new nodes, after |
|---|---|---|---|---|
| the whole append | 2.7 to 4.1; 7.7 to 11.0 | 3.4 to 4.7; 10.5 to 16.5 | 3.1 to 3.5; 7.3 to 9.4 | 2.2 to 2.5; 5.0 to 9.6 |
| waiting for the loop | 0.1; 0.3 to 0.8 | 0.1; 0.7 to 1.3 | 0.1; 0.2 to 0.5 | 0.1; 0.1 to 0.5 |
| loading the stream | 0.1; 0.1 to 3.9 | 0.1; 0.1 to 5.3 | 0.1; 0.1 to 3.8 | 0.1; 0.1 to 2.3 |
| its own flush | 0.6 to 0.9; 2.8 to 5.4 | 0.7 to 1.0; 3.3 to 7.1 | 0.6 to 0.8; 2.1 to 4.4 | 0.5 to 0.7; 2.4 to 6.2 |
| its peers, after that | 1.8 to 3.0; 6.1 to 8.7 | 2.3 to 3.7; 9.5 to 10.2 | 2.2 to 2.7; 5.7 to 7.5 | 1.5 to 1.7; 3.9 to 6.4 |

An old node sent 2,200 to 4,500 frames a second to its peers, and 4,200 to 7,600 to clients.

1. **Half of the client's p99 is outside the node**, in two tunnels and the runner's machine. The p99 follows the stolen time: a runner whose machine lost 6% saw 16 before the wave, and the others 21 and 27.
2. **Inside, seven tenths is still the wait for peers.** An append at factor 1 waits for the slower of two witnesses, and one at factor 3 for the quicker of two followers. So factor 1 is still the slower, though the new nodes are also less busy.
   Asking all three witnesses at once is the next thing to try. It would add half to their frames.
3. **The p99.9 is single stalls of 200 to 470 ms.** The longest came when a hot stream's leadership went to a new node, whose appends then waited up to 381 ms at p99.9 to be written. `c86d0763` loads such a stream's ids before the handover, and has not been run on separate machines.
   At other times one machine's journal flush took 210 ms in the wave, and 347 after it. Stalls of that size came before the wave too.

## A wrong guess: that the loops' spacing makes the wait for peers

The loops kept their turns 0.55 to 0.8 ms apart, and an append crosses three or four turns. So we switched the spacing every 10 s between none, the usual and twice that, four times each.
The rates were the same, with short histories, warm caches and no wave. Each cell has the append p50 and p99, and in brackets the percent that was stolen from the nodes.

| spacing | | | | | an old node's machine busy, % |
|---|---|---|---|---|---|
| none | 4.1, 8.3 (1) | 4.3, 9.7 (1) | 4.3, 9.5 (1) | 5.3, 12.7 (5) | 43 |
| the usual | 4.8, 10.0 (1) | 5.0, 8.7 (1) | 6.2, 12.2 (5) | 6.6, 15.2 (4) | 36 |
| twice that | 6.1, 23.0 (3) | 5.7, 9.5 (1) | 5.5, 8.9 (0) | 6.7, 12.4 (3) | 33 |

The spacing costs about 0.7 ms at the median and nothing that shows at p99, and saves a sixth of the processor, so it stayed. While the hosts stole only 1%, the p99 was 8 to 10.

The first attempt at this trial was lost, because the runners took over 20 s to touch their heaps and missed their start.
