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

## When the membership changes

Nodes that are cut off count a majority by the membership that they last saw. At first, a majority could be cut off, the operator could add or retire nodes until the rest were one, and a revocation then succeeded while they went on.

| option | verdict |
|---|---|
| End every lease some hours after the registry last confirmed it | The bound would be hours, and a long outage of the registry alone would stop the cluster. |
| Refuse to add or retire nodes while a majority is out of reach | That is when an operator most needs to. |
| Have the revocation reach half of every membership there has been | After enough ordinary replacements, most of an old membership is dead, and no revocation would succeed again. |
| Close each membership, as Raft's joint consensus does | Chosen. |

A node that has seen later voters gives no confirmation under earlier ones. So earlier voters are harmless once half of them have reported a later view, which heartbeats already carry, or have said farewell. A revocation counts its holders among the present
voters, and then asks the registry whether all earlier ones are closed (`FormerMajorities`). Two more rules turned up on paper:

- **Voters travel with the table.** Seven nodes, four holders, and those four are retired: the other three could learn of that and not of the revocation. So a node counts by new voters only once it has the table that was announced with them.
- **Peers pass voters on.** Otherwise, if the registry stopped when half of the nodes had heard of a retirement, neither half would confirm the other.

Nothing can tell a majority that was retired because it is dead from one that was retired while cut off, and the second cannot tell its state from an outage of the registry. There the revocation does not claim success, and names the nodes, until the operator says that they have stopped.
