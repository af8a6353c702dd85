# Reopening tails, and opening new ones beside appends

**The problem.** Three nodes had 40,000 tails each, and one was paused for 0.9 s in every 3 s. No append took over 1.5 s, but deliveries came 7 to 12 s late. After half a second the client moved all that node's tails, in the order of their opening, through one queue.

Unless it is said otherwise, the figures here are single runs on a machine that eight others were using. Each node had one core, which it shared with its own compilers, under 3,000 appends a second to 40,000 streams and 4,000 to one hot stream with 16 tails.

## After a pause

| design | latest delivery, s: any stream; the hot one |
|---|---|
| 0.4.0 | 6.7 to 12.4; over 5. In our run, on three cores, 18.7; 8.8 |
| Busiest first, and tails leave 256 at a time as other nodes take them ([the patch](variants/paced-departures.patch)) | 5.4, 4.2 and 9.2; 1.4, 1.3 and 2.3 |
| **Busiest first, and a tail stays open until another node has opened it** | 2.8; 2.0 |
| The same, with the changes to nodes that are described below | 1.8; 1.5. At a busier time, when appends took up to 3.5 s, it was 5.3; 2.9 |

A trace of each late tail showed why pacing was not enough. The few thousand that had left were held by the other members. The paused node came back, so they were sent home, and queued there. The next pause evicted them again, and then they waited for their retry budget. Some went round for 9 s.
So the fault lay in giving up a working subscription for one that did not exist yet.

Now a *scout*, which is a copy of the tail, looks for another node (`Scouting`, `Tail.sendScout`). If a node opens the scout, the tail takes its place and unsubscribes from the old node. If the old node answers first, the scout is cancelled before any of that answer is read. So the position that a scout asks for is always its tail's.
A copy is simpler than a tail that is in two places, since every queue of the client already drops calls that are done. Making 40,000 copies at once kept the first ones from being sent for 0.3 s, so 2,048 are made in a tick.

Only the tails of streams that were really taken over must then move, and their old leader says which those are. They go in a queue of their own, together with tails that had an event in the last 3 s.

**On a quiet machine,** 7cc122e0 and the final code ran alternately, with 20,000 tails for each node and three pauses. The final code also has that round's changes to handovers, so the gain is not this work's alone. Stolen time and the load's lag were not recorded.

| ms | before | after |
|---|---|---|
| Latest delivery | 12,289; 9,435; 4,979 | 2,215; 1,722; 1,674 |
| The same, on the hot stream | 7,589; 6,943; 5,037 | 849; 1,276; 1,578 |
| Slowest append | 2,735; 1,474; 900 | 1,054; 1,043; 1,045 |

So one run of three missed the target of 2 s, by 0.2 s.

## After a death

Here all must move, and order is not enough, since any idle tail may be owed an event.

**The limit.** A node must note each tail, look at each stream's replica, and have the other member look at its own. By arithmetic, at 3 µs for a tail and 10 µs for a stream, that is about 0.15 s for each of two survivors. We did not time those steps alone.

| with only the first-tier compiler on the nodes | s until all 40,000 were held or open | latest delivery: any stream; the hot one | slowest append |
|---|---|---|---|
| 0.4.0 | 7 | 2.5; 6.8 | 1.6 |
| With scouts, the order, and the first change below | 3 | 2.9; 1.4 | 1.1 |

That is twenty times the limit. The loops were saturated by the takeovers of the streams that were being written, and one round trip of the window took 250 ms.
With the optimizing compiler on, it took a third of each node's only core, and the loop got another third. Appends then took up to 3.8 s, and deliveries 5.5 and 9.1 s in two runs. One run of 0.4.0 had 1.8 s and 8.8 s. Its hot tails were absent for the first eight seconds, which spared the nodes 29 MB a second.
**So the target of 2 s is missed after a death on nodes that small.**

Three things changed on the nodes. We measured the first as above, and the other two only in the last row of the first table.

- The window of subscriptions was an eighth of that of requests. A failover cuts that, and tails then came eight to a round trip. It no longer follows the cut while tails are resuming.
- A further tail of a stream whose tails are held joins them, with no look at the replica.
- A resumed tail that is owed events, on the node that leads its stream, is opened as it is sorted. It used to queue again, behind idle ones.

**Not built.** A member could tell a client which streams it has taken over from a given node. The client would then move only those tails at once, so the work would follow the appends and not the tails. That needs a new request. It would also cost more than it saves where each of 256 connections has a few hundred tails on a node, as at full size.

## New tails and appends

At full size, 4,854 appends of a hot stream were refused as six million tails opened. We found two causes.

1. **The client's own stall.** On separate machines at a twentieth of the size, a runner that had just started was 1.6 s behind, and refused 412 appends although the node's window was wide open. See [the bug](bugs/client-blames-a-node-for-its-own-stall.md). This is the likelier cause at full size too.
2. **Openings took the loop from appends.** Subscriptions counted as open calls, so they had the window of requests cut, and went on at 2,000 a second while appends were refused. Now they do not count, and `OpeningPace` halves their rate at each tick at which appends pile up.

One node had a third of a core, 5,000 appends a second, and 40,000 tails to open for 64 clients.

| | appends refused | slowest append, s | tails opened |
|---|--:|--:|---|
| 0.4.0 | 96,777 | 15.9 | all, in 29 s |
| **Yielding from 256 open appends, down to 480 a second** | 0; 0 | 0.5; 0.7 | 22,754; 35,895. The rest reached their deadline of 30 s |
| Yielding only from 512, down to 640 a second | 37,660 | 7.4 | 18,670 |

The machine's other load varied much between these runs, so the last row may be unfair. We kept the rule that protects appends more.

So on a starved node the cost falls on new subscribers, who are told that time ran out and must subscribe again.

## The hot streams' deliveries that were 20 s late at full size

The records of that run are gone, so this is inferred. We believe that the appends themselves were late, since a delivery is timed from when its append was due.

- We starved a hot stream's owner to a sixth of a core, and copied the stream in a wave. 35,347 appends were refused, yet the latest delivery took 1.6 s and the slowest append 1.8 s. So a busy loop alone does not leave tails behind.
- In the run of the table above, 0.4.0 had deliveries 15.9 s late, and appends that were exactly as late.
- Three runs on separate machines, at a twentieth of the size, had waves, and two of them lost and regained a zone. In every phase in which none of its appends failed, a hot stream's latest delivery came at most 2.2 s after its slowest append. The worst pair was 6.8 s and 8.0 s.
- The runners' lag p99 at full size was at most 249 ms, which does not explain seconds.

We had suspected credit and the size of catch-up reads. A tail's window doubles up to 2 MiB as soon as it is behind, which by arithmetic allows 14 times a hot stream's rate at a round trip of 80 ms, and its reads are not paced as background work. We changed neither.
We could not add delay to this machine's network, so no run here had long round trips.

**That belief was wrong, at least in part.** In [the next run at full size](full-size-of-0.5.0.md#bugs-that-it-showed), one hot stream's deliveries came over 30 s late while its slowest append took 2 s.
