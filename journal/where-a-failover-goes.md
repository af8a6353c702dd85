# Where a failover's time goes

**Problem.** With [a patience of 200 ms](takeover-patience.md), a stream's first append still had a p99 of 0.4 to 0.7 s at the peak, and single deliveries took 2.7 s for no known reason.

**Method.** A patched build logged each loop's counters and queues at every tick, every sixteenth stream's election, and each step of every sixteenth slow call. It ran `bench failover` on 16 cores, with half the streams, tails and rate, and two loops for each node.
The p99 belongs to the streams that were written just after the fault. Times are in ms, from one run before and four after.

| step | the least | before | after | why it took longer |
|---|---|---|---|---|
| A node misses the leader | 150 | 150 to 250 | 150 to 200 | The ping that shows a silence left up to 150 after it began. |
| A client misses it | 150 | 200 to 260 | 150 to 200 | It waited 150 for a pong, however busy the link had been. |
| A leader that is cut off sends its clients away | 0 | up to 210 | at that tick | Leaders tick every 150. |
| The pre-vote | 1 | 5 to 20, and 170 to 200 at p99 | 5 to 40, and under 80 at p99 | A voter that noticed a tick later said no, and the candidate asked again at its own next tick. |
| The election, the ids and the append | about 3, for three flushes | 20 to 200 | 20 to 100 | All that was due meanwhile comes at once, and fills the loop. The ids were read only after the election, and each read reserved 512 KiB. |
| **First append's p99: pause; cut; kill** | about 155 | 426; 506; 451 | 264 to 322; 324 to 360; 276 to 285 | |

The least is the patience that we choose to keep, so that a stall of 120 ms moves nothing. In this benchmark a cut takes up to 20 ms more to take hold.

## The changes

| change | other options |
|---|---|
| A voter remembers whom it said no to, and answers again when it misses the leader (`PreVoteResponder`). | Asking again sooner would add to the burst. Holding the answer back needs a third state between heard and silent. |
| All leaders tick at once when a peer falls silent. | |
| A busy link that falls quiet is pinged out of turn, and a client's patience on such a link is 100. | With 100 on every link, three tests of narrow links failed, since a node shows progress only every 100. |
| A peer that returns from a stall resets only the silences that began with its own. | Resetting all lets a survivor's long turn hide the dead node. |
| The ids are read during the election, and a short log reserves little. | Not for a stream whose ids were gathered early, since adopting a log would throw those away. |
| A loop begins 32 or more elections in each turn, for each connection in turn. | **It gained nothing that one run showed**: 301, 346 and 285 with it, and 264, 334 and 283 without. It stays because it bounds a turn, and keeps one connection's elections from holding up another's. |

The others were timed only together.

**Tried and dropped.** Successive slots fail over to the other nodes in turn, and a stream's loop is its slot's remainder, so half of the survivors' loops hold all the elections. [Hashing the slot](variants/loops-by-hashed-slot.patch) gave 281, 360 and 283 in one run, which is no gain. The other loops are the voters.

## The late deliveries

A tail with nothing to deliver is held on one member, which hears of any new leader. There were two ways for it to miss an event.

- The old leader had committed it with the other member only. The holder asked that member after one to two seconds, and now does so within 0.3 s.
- The old leader returned, found the other member a ping sooner than the holder, and committed with it alone. The tail then waited for its turn in the background, for up to 8 s. The holder now asks a member that has returned.

The first form asked every member again, and each answered that the stream had a leader. That woke 20,000 tails at once, which still insisted and so held thousands of pre-votes, and appends took 0.9 s. A leader that reaches the holder now says nothing unless it has more, and a woken tail no longer insists.

## At full rate

`bench failover --streams 405000 --rate 150000 --seconds 14` ran on a quiet 32-core machine, in turn at 9e514660 and 1a843cfc. At most 0.8% was stolen, the load's lag p99 was 1.9 to 2.8, and no operation failed.

| | before | after | target |
|---|---|---|---|
| First append's p99 after a pause | 561; 440; 432 | 479; 281; 283 | 500 |
| After a cut | 713; 713; 750 | 684; 328; 469 | 500, missed once |
| After a kill | 610; 487; 545 | 406; 330; 270 | 400, missed once |
| First delivery's p99, the worst of the three faults | 987; 872; 795 | 971; 893; 819 | 1,000 |
| The slowest delivery | 3,768; 2,671; 856 | 1,122; 1,024; 926 | |

Both misses are of the first run. It had 0.54% stolen, and the others 0.39 and 0.06, but the cause was not shown. Nor is it known why the build before took 200 ms longer after a cut than 0e580b54 had.

## What stands in the way of 250

Detection takes 150 to 200, and the burst about 100. During the burst the loop that takes over is busy all the time, and its profile is flat: unfolding rows and entering ids take a tenth each, and the election's own steps less.
The folded election would save a third of a takeover's messages, and the targets do not need it, so it was not built. A first delivery waits about 500 for its client to leave a silent node, and then up to 400 behind the idle tails.

**The loss against fc342921** after a kill (324 to 389 there) is gone, but its cause was never isolated. The same tick of 150 and the same reservation were in that release. It had six loops for these nodes and not four, which was worth 460 ms in [one run](failover-at-the-peak.md), and a burst that fills its loops would explain that.
