# Slow is not dead: windows, suspect links and fitness

**Problem.** The client guessed at a node's state in three ways, and each guess fed the trouble that it was meant to relieve.

- After 700 ms of silence it closed the connection and sent everything again, so a busy node [stayed down](bugs/restarted-into-a-crowd.md).
- It [sized its own window](client-overload.md) from refusals and late answers, and let the excess wait for half its deadline. At twice the ceiling the median append took 12.8 s.
- Any node that answered pings was fit to lead. A node with a slow disk kept its streams, and a node that had just started was handed them back after 2 s.

The final figures are in [performance.md](runs/performance-at-70ac8b2b.md#a-node-that-dies-returns-slows-down-or-is-flooded). Those below are single runs on virtual machines of 8 cores, which differ by up to a factor of two.

## The design

| part | what it does | what it replaced |
|---|---|---|
| `LoadMonitor` | Measures how late a loop runs its tick and how long the disk keeps it waiting. It sets the clients' window and the node's fitness. | `SendWindow`, the heartbeat's own notion of a backlog, the warm-up flag, and the hand-back timer as the only test of a returning node |
| `SendQueue` | Gives new calls, retries, searches and subscriptions room of their own in that window. | One queue for each node |
| The suspect state of `Link` | Moves what can be served elsewhere, and keeps the socket. | Closing it |
| `LowPriorityQueue` | Opens subscriptions and reads for lagging tails a slice at a time. | Doing both as they arrived |

The window is cut only while at least 512 requests are open on the loop. A loop that is late because of a wave or the compiler gains nothing from a smaller window, and a hot stream would be refused for it.
Because the window keeps the loop prompt, overload makes a node busy and not slow, so an overloaded cluster does not pass its streams round in a circle.

## What we tried, in order

**Shedding.** The first version refused calls after 100 ms once the queue had stood for a second. The p99 of a refusal was 745 ms, and that of a served append 598 ms. We took it that the queue was emptying for a moment whenever the
window grew, and then needed another full second to count as standing. Shedding now goes on through a lull of up to 2 s, as CoDel's does. That gave 261 and 471 ms, and we then lowered the wait to 50 ms.

**Opening subscriptions.** They first got a quarter of the request window. That window is wide on a node that is merely cold, so all 43,000 tails arrived at once and the node refused them 354,000 times.
The node now grants a second window, which the connections that have subscriptions share. Refusals fell to 70,000, and the worst second of a mass resubscription from 457 to 230 ms (1,942 ms before either).
It has a price: tails now reach a node a thousand at a time, so all have caught up after 3 s, where it was 2.

**A slow disk.** Handing a stream over on its next request was not enough. With one disk held to 5 MiB/s, factor-3 appends still took 5 s and reads 16 s, and so did reads of streams that had long left that node.
To hand a stream over, or even to redirect its client, the node had to load the replica from that disk. A slow node now sends such a request away unread, and a fit candidate no longer needs a slow leader's answer to its pre-vote.
In a shorter run with the same fault the slowest append then took 144 ms and the slowest read 2.8 s. We supposed that those reads had reached the disk before the node called itself slow, and cut that time from 2 s to 1.5 s.

**A restart on a quarter of a core** still fails appends. In a profile of the first 12 s of serving, the two compilers had used twice as much of the core as the loop, and the loop's own time was flat.
We had suspected the 256 copies of the cluster's view that returning clients fetch; they were 8% of it. The node serves under 2,000 appends a second until it has been compiled, by when the oldest calls have run out of time.

## The second attempt

The first attempt met two of the eight targets. We then logged every factor-3 operation that took over 1.2 s on ten two-core machines, beside each node's counters for each second, and changed five things.

| what we saw | change | slowest factor-3 operation, before and after |
|---|---|---|
| After a failover, 70,000 tails each needed an election, and a tail with a new event waited its turn among them. | `IdleTails` holds a resumed tail that has nothing to deliver, and any use of its stream opens it. | Delivery after a machine was destroyed: 3.0 s, then 1.8 s |
| Tails still reached a node at only 6,400 a second, because each was charged for an election before anyone knew whether it needed one. | Lazy tails are sorted first, at an eighth of that cost. | Delivery after a zone was cut off: 5.8 s, 4.8 s, then 2.2 s; after a machine was destroyed, 1.3 s |
| A hot stream's failover brought more than 4,096 calls at once, and the node refused 11,000 attempts and cut its window to 79. | A node admits one whole window. | Append after a zone was cut off: 2.3 s, then 1.9 s |
| The client refused calls for a healthy node that was taking over a slow node's streams. | A queue must be long as well as standing, and a slow node excuses the others' queues as a lost one does. | 90 refusals, then none |
| A suspect node that came back was sent all its appends again. | The client takes up the attempt that is still on the connection. | Append around a power loss: 2.8 s, then 1.3 s, together with the first change |

Calls that wait for the registry used to fill the window. The node now says that they are `Deferred`. The test that had been dropped is back, with a scripted node that says so, beside one with a real client and node. With a node that stays silent it still fails. We considered having the client infer that from answers that overtake them, as TCP's RACK does,
but a node has several loops, and a prompt one would have hidden an overloaded one.

**Refusing on arrival did not lower the p99 of a refusal** (545 ms, against 317 to 1,737). Nearly all refusals now take no time. But the queue is left alone for its first second, and at twice the load the calls caught in it are
over 1% of a minute's refusals. We kept that second: a shorter one would refuse the bursts that follow every failover.

Excusing the other nodes for 30 s after one became slow was too long. One run of `overload` began within that time, and had a p99 of 3.3 s. It is now 10 s.

**The restart on a quarter of a core is not the compiler's fault**, or not only. That was our wrong guess from the first attempt. With the optimizing compiler switched off, compiling ended after 8 s, and the node still took
over 20 s. Its loop gets a quarter of the core, which at best serves 8,000 appends a second against 5,000 arriving, and the backlog is 15 s long when it starts. Cheaper appends are the cure.

**A repair filled three disks** in an earlier run. The registry stopped planning moves at 95%, but called off those under way only when it next listed them, and 5% of 8 GiB is little beside a thousand open moves and a merge.
A node now refuses new copies by itself, at 90%. `BadTargetsTest` shows the refusal; we have not repeated the run that filled the disks.

## Judged by reasoning, and not built

- *Moving a suspect node's tails only after one probe has been served elsewhere.* Peers give a node up after 600 ms, so by the client's 700 ms the takeover is nearly always under way. The probe would add a round trip to every failover.
- *A threshold of suspicion that grows after each false alarm.* It would slow the failover from a node that is paused twice.
- *Answering 503 from `/healthz` when a node is not fit.* A supervisor would restart a node for being slow, and a load balancer would drop every node of an overloaded cluster. The caller has to ask for that.
- *Keeping the old floor of 640 requests a second for each connection.* Across 256 connections it allows 164,000, which is no limit at all.

## Wrong guesses

- We first let an unfit node's background work choose a stand-in leader too. A restarted node then lost the lead of idle streams for no reason, and two scenario tests showed it. Only clients are sent to a stand-in.
- The runner's preloader was refused as overload, since it starts seconds of work at once. It now says that it would rather wait. Any bulk caller must do the same.
- A review found four more faults, each with a test: a burst on an idle link was taken for a standing queue; the overload of a slow sole owner was queued and not refused; a tail could outlive a short deadline
  on a suspect link; and one slow call a second kept a node slow for ever.
- We expected refusing at the client to be safe for a stream whose node is merely busy. On two-core machines 90 requests at factor 3, a hot stream's among them, were refused while another node's disk was slow. The window is the same for every
  connection, so the few that carry a hot stream are likely the first to queue. The second attempt fixed it.
- We dropped a reviewer's test, in which calls that wait for the registry fill the least window, on the ground that a real node would open its window. A second reviewer found the simulator test that replaced it less strict,
  and that such calls do count as load. The test came back with the fix.
- The client now turns a transient into refusals after one second, where it used to queue for fifteen. A search for the ceiling in short steps therefore stops a quarter lower.

## The 58.6 million late deliveries

They were at two runners that had hot streams, in [the full-size run](runs/machines.md#faults-and-the-outage-at-full-size). A hot stream has 64,000 deliveries a second, so that is two streams whose tails were over 30 s behind for 460 s each.
[Tails that waited behind streams that were down](bugs/upgraded-tails-go-silent.md) can explain how they fell behind, but not why they stayed there. Nor can the client's window, which that runner had set to 1 MiB.

A tail that is behind reads sealed history, and had one read of 128 KiB out at a time. The stream grows by 1.8 MB a second, so the tail gains only if a read takes under 70 ms, including two turns of the loop.
Those nodes were near their limit, with a median append of 40 ms and a p99 of 255. In the simulator, with reads of about that length, a tail 300 events behind gained 56 in ten seconds; with reads of 512 KiB it gains 196 (`SlowNodeTest`).
That fits the evidence, but the run's machines are gone and it has not been confirmed on them.
