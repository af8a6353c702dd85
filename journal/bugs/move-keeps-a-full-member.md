# A move kept a full member

**Found by** an outside test of replication, at 70ac8b2b, and a later one of full disks.

**How it showed.** A drain that kept a full member never ended, and blocked that stream's repair and every later drain. A wave from factor 3 to 2 kept the full member, ended, and left 17 of 40 streams refusing appends.

**Cause.** A promotion needs every member of the next quorum, and a full one never seemed stalled, since it answered. Targets asked about room only for the nodes that they added.

**Fix.** A move is given up once a member of its next quorum lacks events and has no room for them, or 10 s later if the copy is long. The next target leaves that member out if it can, and no target keeps one that is overdue. No plan or promotion takes away a majority with room.

**Rejected.** Leaving out every full member at once. The registry knows only that a node lags on some stream, and moves of the others can keep it.

**Tests.** `BesideAFullDiskTest`.

**Cost.** One aborted move before the better target is chosen. The registry's rules apply from the third cluster version.
