# Spreading the witnesses

**Problem.** A full panel was never revised, so the first three nodes to join witnessed the whole cluster: 139 owners each, of 140. Every append and read at factor 1 went through them, and a power cut that two of them did not survive kept every other node from starting.

| option | most owners on one witness, of 140 | work for each heartbeat |
|---|--:|---|
| Keep a full panel, as before | 139 | None, but a scan of all nodes for the closed panels that await this one |
| Choose anew at each heartbeat, the next by id | 4, if nodes join zone after zone in turn | Three more scans of all nodes |
| Choose anew among the next eight fit nodes of the placement ring | 3 in one zone; 5 in three zones, whichever way they join | Constant |

The ring was chosen. "The next by id" would also put a whole zone on the first node of the next one, if nodes join one zone at a time. The closed panels now have an index, so a heartbeat no longer scans for those either.

**A wrong guess.** The owner's zone first counted as used once, as it does for a quorum. With zones of 47, 47 and 46 nodes, some panels then had two witnesses in one zone, whose outage would take their majority.
The witnesses now span the zones among themselves, other zones first.

**Cost.** A witness that returns gets its owners back, so a restart changes about three panels twice. The first release's choice is kept in `FirstReleaseWitnesses`, since its logs hold heartbeats and must replay as they ran.

**Test.** `WitnessAssignmentTest`.
