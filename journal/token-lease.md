# A lease on the tokens

**The problem.** A node checked tokens against its last copy of the registry's table, however old. One that was cut off honoured a revoked token for as long as the cut lasted
([the bug](bugs/cut-off-node-honours-a-revoked-token.md)). The goal is a bound of 60 s, while an outage of the registry alone still serves.

## Who renews it

| option | messages in an outage | verdict |
|---|---|---|
| Only the registry | none | An outage of a minute would stop every secured cluster. |
| Each node asks a majority itself | 12.5 million connections at 5,000 nodes, by arithmetic | Quadratic, and a node that reaches one well-connected peer would stop. Not built. |
| Nodes pass on each other's confirmations | at most 8 a second for each node, of one byte for each node | Chosen. |

A confirmation says that at some moment the registry, or a node, had no newer table than the holder of the confirmation. Only ages travel, and they are rounded up and counted back from the question, so that
a delay or a circle can only make one older. In `TokenGossipTest`, which simulates the links, no lease is 10 s old after 70 s without the registry, from 1 node to 300, nor was one in a single run with 1,000. While heartbeats are answered nothing is sent.

## What a revocation must wait for

A lease that a majority renews is not enough by itself. If most nodes are cut off together they renew each other, and the registry could commit a revocation that they never see. So the node that passes a revocation on
holds back the answer until half of the nodes, rounded up, have the new table. Every majority then has a holder. The price is that a revocation ends as "unknown" while most nodes are down, though it is in force on the rest.
Carrying each node's version in its heartbeat would have saved that node a connection to every other, but the registry logs heartbeats, and revocations are rare.

## Traps

- **The table is only in memory.** A holder that restarts has forgotten the revocation, and would confirm an older table. Its word counts only once the registry has confirmed its table in this process.
- **A suspended machine's monotonic clock stands still.** The lease also counts what the time of day gained in a pause. A step of the time of day looks the same, so it closes nothing until the fetch that follows has had 1.2 s.
- **A token that revokes itself** would lose its connection before the answer. Its rights end at once, and its connections on that node once the answer is sent.
- **The end of a lease is not a revocation.** Callers are told to retry, and a tail is closed without an error, so that they go on at another node.

## What is left

Nodes that are cut off count a majority by the membership that they last saw. If they were a majority, and the operator then adds or retires nodes until the rest are one, a revocation succeeds and they go on.
Closing that needs the registry to keep each node's last membership. The security guide tells the operator to stop such nodes first.
