# A node's peers must not grow with the cluster

**The problem.** Every node pinged each node that was down, named it twice in every heartbeat, and never closed a link. So a rolling restart connected every node to every other.

## Who pings a node that is down

The pings have two uses. A peer fences the dead node, so that its own next crash need not wait for it. And the registry starts no copy of a node that some peer still reaches.

| option | verdict |
|---|---|
| Only the nodes that have lately dealt with it | A node that shares only idle streams with it would never fence it, and its retirement would wait. |
| The nearest nodes that are up, by id | If a zone with consecutive ids is lost, a few nodes ping all of it. |
| All fence it, and none pings | Heartbeats still grow with the number that are down. |
| The registry names them: the nodes of its records, its witnesses, and its 54 neighbours in the ring | Chosen (`Lookouts`). The neighbours include the targets of its repair. Up to 55 nodes, nothing changes. |

A node outside that set which is given one of the dead node's streams fences it a second or two later. If it crashes in between, it waits for the dead node, as any peer does that crashes in the first seconds.

## Closing links

A loop closes a link that it has not used for 15 to 30 s, after a last frame that tells the other end not to take it for down. It keeps 16 open however idle they are, so that a quiet stream's append pays for no handshake.

## Peers at rest

Repair scatters streams, so peers grow all the same. Among 1,000 real nodes with a quarter of a core each, the loss of 34 took a node from 25 peers to about 110. An idle node then sent 700 frames a second, which alone saturated the machines.

Peers that a node pings only because the registry names them now share the pings of 24, and each gets one a second at least. Nothing changes up to 24 such peers. A ping that goes unanswered is repeated at the usual pace, and any dealing with a peer restores that pace.
So a cut between idle members shows up to 0.85 s later, and a failover on demand is as quick as from a loop that was not pinging at all.

In `RestingPeersTest` a node with 80 such peers sends 722 frames a second, where it sent 1,081. Over 500 of those are answers to peers that have few of their own, which would not be so in that cluster. **It was not run at that size.** Peers that are down, and members of streams that have tails, are pinged as before.

## What the test found

`ClusterSizeTest` failed at first with 999 peers on one node, at rest. A node reads the timers of the next four ids, and one that has just joined is the last, so all had turned to nodes 1 to 4. Nodes now ask the nearest ids.
Two more cases came from reading the code. A node with one stalled link tried nodes 1 to 3 for comparison. A change over HTTP or gRPC asked every node for the time, and now asks an even sample of 64.

| simulator, one run | most peers of any node, among 140 | among 1,000 | frames that a node sent, among 140 | among 1,000 |
|---|--:|--:|--:|--:|
| after a wave, 2 s | 21 | 22 | 459 | 478 |
| a node stops, 4 s | 54 | 55 | 884 | 972 |
| it returns, 4 s | 54 | 55 | 918 | 973 |
| a zone is lost, 9 s | 54 | 55 | 1,293 | 1,373 |

**Real processes do not show it yet.** On three cores, 36 empty nodes had 23 sockets each, and 26 after four of them were restarted, with 41 at most both times. At 66 nodes the cores were saturated, and the run was stopped.
Nodes then had 40 to 65 sockets. That is more than expected, and the cause was not found. Starved nodes lose their peers and then ping a sample of 32, which may explain it.

The view still grows with the cluster, and so do the connections of a node's own client if it serves HTTP or gRPC for streams on all nodes.
