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
