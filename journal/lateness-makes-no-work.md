# Lateness makes no more work

**The problem.** [A thousand starved nodes](a-thousand-nodes.md) stayed 92% busy after their load had ended, and each lost three peers a second. A review of the design, by a model, then found six places where being late caused more work.
The rule is now that a timeout may slow a retry, but never discards progress or raises a rate.

| what was late | what it caused | what happens now | before; after, in `LatenessTest` or `RepairFloorTest` |
|---|---|---|---|
| A pong, by 600 ms | The peer was down, however often that had been wrong. Moves were aborted, and leaders resigned. | `Slowness` doubles the limit with each false alarm that follows another, up to 4 s. | 40; 0 losses in 20 further stalls of a second |
| A repair, so that streams lacked a member | Every sweep asked about their members, and each question bought 20 s of pings at full pace. | A question buys one ping (`PingPace`). | 810; 563 frames a second to 60 peers, of which 400 are answers |
| A peer that stayed down | It was sent a full packet every 150 ms. | Over four such peers share their pings, until one speaks. | 202; 30 frames a second to 30 |
| A peer that came back | Sweeps loaded every unsettled stream for 15 s. | They load only that peer's streams, and come less often while peers are late. | All 50; none of the other streams |
| A node that the registry listed as up again | Every node dropped its queue of repairs and its cursor. | Only the repairs that would replace that node are dropped (`ReturnedNodes`). | 3; 0 passes begun again |
| A repair, past its 34 s | What was left was to be done in 2 s, which takes a whole core. | Its size sets its pace. A slow node gets no further starts, and one that is late itself divides its floor by the slowness. | 3,400; 1,400 starts a second with 29,000 left |

## Choices

- **One slowness for each loop, and not one for each peer.** A node with a hundred peers would need two hundred false alarms, and would keep having one a minute from each. The price is that one flapping peer puts off the verdict "down" on all others.
- **So takeovers do not go by it.** The review proposed to multiply every limit. But a flapping peer would then have delayed the failover of a healthy one whose disk had stalled, or whose link was cut in one direction. A peer that has owed a pong for 600 ms is now silent whatever else it sends, and silence permits a takeover.
  What waits for the longer limit is what costs work: aborts, resignations, passing a member over, and the sweeps after a return.
- **Nor does the choice of a wave's targets.** At first it did, and `StragglersTest` failed: a target that stopped for a second at a time was no longer lost, and so got its whole share of the streams.
- **Nor does new work.** No move is planned, and none goes joint, with a target whose pong is overdue. We missed that at first.
- **The first false alarm changes nothing**, and neither does a broken connection or a wait of over 4 s. One pause, restart or partition leaves healthy machines as they were.
- **A fit node keeps its floor for repairs.** Otherwise one flapping peer would slow the repair of every node that it talks to.
- **The floor still eases when a repair is ahead**, and may make up for a slow start, by as much as would have ended it in 30 s.
- **Pings were not simply stopped for anti-entropy.** That would have mended one of about sixty callers of `isAlive`. Up to 24 peers every gap is still 150 ms.

## Seeds that stay slow

One seed in twelve now ends with a storm on nodes whose every task takes 20 to 200 times as long, and no healing ends that. It comes last and has dice of its own, so all that a seed did before is unchanged.
Three of the first thirty failed, and all three failures were the checker's. It gave a slow node 50 ms to answer its inspections, and now gives it 2 s. And the storm took a disk from streams that an earlier drill had left waiting for a recovery, so it no longer follows that drill.

Then 250 other seeds were run with the share raised to all. The 182 that reached that storm passed it. Two failed earlier, because the simulator's operator did not know that the feed's streams are owed a third member, and so did not obey a right refusal of the registry.

## On machines

[A thousand nodes now end their wave and their repair](a-thousand-nodes.md#the-second-run). That shows these changes together, and with the two fixes of the first run. Failover and repair on healthy machines were not timed again, except by the simulator's tests.

## What is left

- A short move is still aborted as soon as a target is down, and a refused call goes to the back of `ElectionQueue`. Both now happen less often, since fewer peers are down.
- A node that refuses connections is dialled again for each ping, and for each other frame after 250 ms at most.
- Each return still seals the replicas that are in memory, once for each sweep.
