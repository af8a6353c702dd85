# A starved cluster kept itself busy after a failure

**Found by** [a run on 1,000 nodes](../a-thousand-nodes.md), and explained by a review of the design, by a model.

**How it showed.** Four minutes after the loss of one machine, and with no load, the machines were 92% busy. Each node lost three peers a second, and streams with two live members took no append.

**Cause.** Being late caused work. A peer was down after a fixed 600 ms, each return woke every unsettled stream and restarted every repair, streams that lacked a member kept all their peers pinged at full pace, and a repair that had missed its deadline took a whole core.

**Fix.** [Each of those now waits, or keeps its progress](../lateness-makes-no-work.md).

**Tests.** `LatenessTest`, the last two of `RepairFloorTest`, and the seeds that end on slow nodes.

**Cost.** For a few minutes after repeated false alarms, a peer that has really hung counts as down after up to 4 s, where it took 0.6. Its streams are taken over as soon as before, but a move to it is given up later. A node that has lost over four peers notices the end of a partition up to 0.85 s later.
