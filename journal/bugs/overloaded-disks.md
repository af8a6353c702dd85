# Overloaded disks kept appends waiting for 20 s

**Symptom.** In `saturate.json` the median append at times took 7 to 22 s. `bench overload`, whose nodes run out of processor time, refused its excess promptly.

**Reproduced** on three cores: three nodes, each with its disk held to 6 MiB/s, were offered 6,000 appends of 1 KB a second at factor 3. No request stayed in a node for over 2 s, so the queue was in the client.
[Shedding](../overload.md) watched only the queue of new calls, and a full disk led the calls past it in five ways.

| what happened | change |
|---|---|
| The window followed only the loop's delay. So each flush was longer than the last, until the node stopped answering pings. | The window is also cut while the disk's wait is over 300 ms. |
| The client took that silence for an outage, which excuses any queue for 30 s. A node's becoming slow did so for 10 s, again and again. | A stall of under 3 s, or a slow node, excuses a queue of 1.5 s at most (`Incidents`). |
| Every node was slow, and each one's calls were sent to the others, by the client and by the node itself. | Nothing is sent away if most of the stream's nodes are slow. |
| A diverted call joined the next node's retries, which nothing watched. | It is a new call there, unless that node is slow too. |
| A call that a node had refused waited for a retry budget, which refills only with success. | Under overload the client refuses those too. |

These are single runs on a busy machine.

| | served a second, over 20 s | the worst 5 s | missed deadlines | redirects | p50 once the load fell, ms |
|---|---|---|---|---|---|
| Before | 1,342 | 94 | 11,464 | 741,000 | 3,391 |
| With the last three changes | 2,826 | 424 | 178 | 295,000 | 1,630 |
| With all five | 2,861 | 946 | 0 | 129,000 | 83 |

**Wrong guess.** That the client's rules for slow nodes were all of it. The second row still had waits of 20 s, and the count of silent nodes showed why.

**Not taken: cutting the window at 100 ms,** so that an overloaded disk never makes its node slow. A node with one bad disk would then keep its streams and have their appends refused, while its peers had room.

**What is left.** An append that has timed out in a node may have been stored, so it is never refused. In the last run some of those took 16 s. Under overload such retries now get a whole window instead of a quarter.

**Small disks are only half mended.** The cut for the disk now [needs 4,096 open requests](window-cut-for-stalls.md), which are seconds of work for these. With that rule the same load, run once, was served at 2,366 a second with no missed deadline.
But refusals began only after 8 s, one stretch of 5 s served almost nothing, and the median append of the first 5 s took **21 s**. The unit test of the cut went from 10 connections to 20 to reach that number, so it is looser than it was.
The node would need to tell a disk that is full from one that is slow to answer, perhaps by whether a flush's time follows its size.

**In `saturate.json`**, in one run on a quiet 32-core machine with nothing stolen and a lag p99 of 7 ms, the slowest append that was served then took 1,958 ms, and their p99 was 614. Refusals took 1 ms at the median and 770 at p99.
The targets are 500 and 250. That run also had probes and several spacings of turns, and was before [the window's rule was narrowed](window-cut-for-stalls.md).
