# Windows that follow completions

## Repair on starved nodes stood still

With seven servers and two busy loops on one core, a repair of 20,000 streams had 9,206 in mid-move after a minute, and had promoted none.
`MoveScheduler` kept 1,024 moves open, but a move gave up its place after 5 s, so that giants would hold up nobody. So the bound was a rate of 200 a second, and no bound at all.
Every open move is ticked and probes its members. That work grew until nothing else was done.

`OpenMoves` now keeps a window for each route, which is a set of targets. A short move keeps its place for up to a minute, and only a long copy gives it up after 5 s.

| the same run, on shared cores | most in mid-move | promoted |
|---|---|---|
| 1,024, given up after 5 s | 9,206 and rising | none in 45 s |
| 16 for each route, and as many more as were promoted in the last 2 s | 762 | all 20,000 in two minutes |
| `CompletionWindow`, as it is | 713 | the same |

**That first rule had a flaw, which we found by thought and not by a run.** If answers come all at once, as a batch's do, the whole batch counts as "in the last 2 s" however long it took. The window then grows by its least size in every round trip.
So `CompletionWindow` goes by how long each piece of work took, as FAST TCP does. It settles at the same size when answers come evenly, and needs no clock.

A single window for the whole loop was not built. One stopped target would have filled it.

## The registry's pipeline

Three commands were in flight, and always full. A fixed twelve would make heartbeats wait twelve applies on a slow machine. So the depth is a `CompletionWindow` of 3 to 24, which wants each command to end in 80 ms.
`Pipeline` derives from it what a follower may leave unapplied, what is read ahead, how long rows stay in memory and when a follower straggles. One message to a follower now holds a whole pipeline.

`bench registry --distance-ms 30` delays the answers to Raft's messages. A follower has one batch under way, so a commit then takes 30 to 60 ms. Its pretend nodes used to send fixed batches of 64, and now obey the window of real ones. Figures from before and after that do not compare.

**The target of 100,000 moves a second has not been measured.** Our one attempt on a quiet machine had too short a time limit, and gave no figure. With all three members and the 140 pretend nodes on four shared cores, one run made 35,000 at a heartbeat p99 of 213 ms, and refused nothing.
With a clock that the test keeps, the pipeline reaches 24 before commits of 30 ms, and keeps a heartbeat's wait under 160 ms before applies of 20 ms.

## A loop's window at the registry

`RegistryWindow` narrowed with the round trip, so a registry 420 ms away was given 64 steps. It now wants a step to take 100 ms more than a heartbeat does. Heartbeats pass the queue, so the difference is the queue, and no message had to change.
In its test the window stays at 256, or at 1,024 with a deadline, for such a registry. Its gain by itself in a real wave has not been measured.

The least window is the loop's share of 32,768 steps, which is 6 among 5,000 loops and was 64. Together the loops then have about that many steps waiting, and 100 ms of the registry's work, where it refuses above 131,072.
A route begins with a quarter of that many open moves. So the cluster has a few open moves for each route, and those that it finishes in 2 s. That still grows with the nodes, so the registry now gives each job's nodes equal shares of 150,000 open moves, and of 50,000 for repair. Only nodes with work count, so the lone sender of a drain is not slowed. One route takes half of a share at most.

`RegistryWindow` halves when a batch fails. Its test pins each size exactly, where it had come to accept wide ranges.

## The repair's floor

The busiest sender has 92,000 of a node's 790,000 replicas, and its floor was 800 streams a second. `RepairFloor` adds the starts that end its share in 38 s, up to four times as many in all.
Multiplying the whole floor would have been simpler. But a node with much history never meets the deadline, and would have sent 160 MiB/s from each loop for hours. So bytes keep their floor.

This is `bench repair --seconds 48`, with about 400,000 replicas on six survivors, in alternate runs on 18 cores of a quiet machine. Another benchmark was using its other 14 cores. The later commit also has the deeper pipeline and the new window.

| | before | after |
|---|---|---|
| seconds | over 41.9, with 226 left; 30.8; over 42.2, with 3,772 left | 32.7; 35.7; 36.1 |
| append p99, ms | 55; 47; 762 | 83; 41; 87 |
| stolen, % of the machine | 0.2; 0.0; 4.3 | 0.3; 0.0; 3.5 |
| the generator's lag p99, ms | 2.8; 2.1; 3.4 | 2.8; 2.3; 3.8 |

We had expected 80 s before. On this machine feedback already allowed twice the floor, so the floor only cuts off the slow runs. **The p99 of 50 ms was met in one run of three**, as it was before.

**So a repair's time is its deadline, and not a limit of throughput.** That is why 400,000 replicas took 33 to 36 s. [At full size](where-the-time-goes.md), 163,000 took 46 s for the same reason, since senders on slow machines ended 3 to 8 s after the deadline. It is now 34 s, which has not been timed on real processes.
The real limit is the 3,300 starts a second that take a loop's whole core. A sender of one loop with over 130,000 streams misses 45 s at any deadline.
