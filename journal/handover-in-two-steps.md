# A handover in two steps

**Problem.** A new leader reads a stream's recent ids before it takes an append, and a hot stream has a million. [One follower gathered them ahead](recent-ids.md), but no handover asked whether it had. At full size, three hot streams had 35,130 appends refused as a wave promoted them, and three waited 2.6 to 10.6 s when a zone returned. [On one machine](bugs/hot-stream-stands-still-at-a-handover.md) a stream stood still for 3 to 9 s.

## The mechanism

| option | why |
|---|---|
| The leader sends its table with the handover | It is 9 MB, salted for each node, and a second way to come by ids. A failover would gain nothing. Not built. |
| The new leader takes appends while it loads, and checks them afterwards | A retry would be in the log twice by then. |
| Wait a fixed time after the heir has caught up | The load takes 0.4 s on an idle core and 6 s on a starved one. It is kept only for cluster version 4, where no new message may be sent. |
| **Ask the heir, and resign once it says that it is ready** | Chosen. |

Each of the seven reasons for a handover was already tested again and again, at a request or a tick. So the first step is one predicate in those tests, `Heirs.isReady`, which asks at most every 100 ms. There is no pending handover to cancel when its reason passes, and a lost message costs one interval. The answers are kept for each loop and not in the leader, which may be folded into a row between two questions.

**A demoted leader does not always hand over.** Clients ask the next member, whose pre-vote the third member grants. That member now gathers first too, and sends clients back meanwhile. It needs no limit on its wait, since it would have had to wait for the same load as leader.

**A promotion cannot wait**, if it leaves the leader out. So the move waits before its joint ballot. We first let a demoted owner be promoted at once and hand over afterwards. It then led three copies on an eighth of a core for two seconds, became slow, and had 469 appends of its other streams refused. Its heir now gets ready before the joint ballot too.

**No rule of replication changed.** The model lets any member stand at any time, and has no ids. One simulated cluster in three counts 2 to 128 ids as many, so that its short streams take these paths under faults.

## Keeping what has been read

A table may name a position in vain, since the log decides every answer. It must only never miss an id. So a leader that steps down keeps its table, with the ids of its uncommitted entries, and goes on from its commit point. Two things had to change for that. A search stops at the end of the log, and an id that is entered twice at one position no longer points to its whole generation.

Every follower of a hot stream now keeps the ids, and not only the next in line. That one may just have restarted, and clients still ask it first. It then wins the election, and passes the stream to the member that has them. The third table costs 9 MB and about 0.1% of a core for a stream of 4,000 appends a second.

## The load's own speed

A million ids are 17 MB to read, and a sort of a million longs, so the limit is about 30 ms of one core. Entering them one by one took 300 to 420 ms on a busy machine, since each page of the table is copied some twenty times as it grows. A bulk build was not written. Appends now wait for a load only where no member has the ids, as after the restart of an unreplicated stream's node.

A load that nobody waits for reads 2,048 ids at a time, and not 16,384. Those held the loop for 5 ms each, sixty times in a row, in the middle of a wave. With such pages alone, a node that had just started on half a core needed 10 s, so they grow with the time between them.

## The window

Appends that waited for one stream's ids counted as a backlog of the node, which cut every client's window to 42. From 32 on they are now deferred, like those that wait for an election, and count only by their memory. A node that is slow or demoted defers none, since its window is cut for a good reason.

## A wrong guess

`StarvedLeaderTest` failed after this change, and we blamed the deferring. The trace was the same without it. The test had passed for two seeds of twelve before, by luck, and [the client had to be fixed](bugs/appends-stranded-at-a-relieved-leader.md).

## Measured

A stream at factor 3 had 900,000 recent ids and 4,000 appends a second. Its leader was killed, and came back 4 s later on half a core. The two builds ran in turn three times on a quiet 32-core machine, with four such rounds in each run. The newer one also had that day's other changes. Times are the slowest append of a round, in ms. No append failed, the load lagged by at most 17 ms, and the processors waited under 0.7 s for the host in each run.

| | before (7cc122e0) | after |
|---|---|---|
| The hot stream when the node returns: least; median; most | 215; 3,325; 5,090 | 169; 226; 338 |
| Rounds with an append of over 2 s | 7 of 12 | 0 of 12 |
| Other streams then: median; most | 1,189; 2,065 | 481; 745 |
| The hot stream in the failover: median; most | 147; 369 | 202; 370 |

So the hot stream meets its targets of 500 ms and 2 s there. Other streams missed the 500 ms in five rounds, which was not traced. The failover is no faster, since the next in line had the ids before too.

**The promotion on crowded hosts is shown only in part.** With a sixth of a core for the owner and a third for the others, the slowest append around the promotion took 353 ms, and none failed. That is one run, on a busy machine, and was not compared with the build before. With an eighth of a core, as in the test that found the bug, none of the first ten runs passed:

- In five, the owner refused appends before the wave had begun, so they showed nothing. The machine was very busy.
- One had the 469 refusals described above, before their fix.
- In one, all three nodes became slow at the promotion, and appends took up to 9 s. We suspect the shared disk, and did not confirm it.
- In three, the move did not end within three minutes. A change to the pacer had paused the copy whenever the owner's window was cut, and has since been bounded. In one of the three the move was also aborted three times, once under its joint ballot. The reasons were not recorded.

With that bound, and on a calmer machine, the test then passed unchanged in its one run. The hot stream's slowest append took 722 ms, against a target of 500, and no append failed.

## Racing writers after an outage

`workloads/racers-after-an-outage.json` ran in the same turns, on eight cores. Nothing was changed for it, and its cause was not traced. It still misses its 2 s.

| slowest append, in s | before | after |
|---|---|---|
| Of those begun in the outage of 12 s | 20.6; 21.1; 23.3 | 21.8; 21.0; 19.0 |
| Of those begun after it | 8.5; 9.0; 11.2 | 9.9; 8.9; 6.9 |
| To streams with no failed node | 3.6; 4.6; 4.5 | 3.5; 2.8; 2.3 |
