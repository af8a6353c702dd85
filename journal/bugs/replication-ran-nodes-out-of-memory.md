# Replication ran nodes out of memory

**Found by** outside tests of replication and of storage, on heaps of 512 MiB.

**How it showed.** There were four cases, and each ended a process with `OutOfMemoryError`.

1. A paced wave over 160 streams with appends of 4 MB killed their only owner.
2. A follower that returned to 700 streams, each 2 MB behind, killed its leader.
3. A follower whose reads stalled died while 600 streams each got an event of 1 MB.
4. One flipped bit on a leader, met by 300 readers, killed both followers.

**Cause.** Only reads for clients had a budget. Reads for copies, catch-ups, elections and mends had none, and each leader kept its last piece for as long as its term lasted. Peers' messages waited for loads with their events, uncounted. Every read that met damage had each peer send the whole chunk, and every answer was stored.

**Fix.**

- `PeerReads` charges every read of history for a peer before it begins, as the largest piece that its stream could give. A read that has waited asks again whether the link is congested.
- `SharedPieces` keeps the pieces that a second member may want, within one bound for the loop.
- `PeerLoads` drops a peer's events once too many wait for loads. The leader sends them again.
- `MendRequests` asks for a damaged position at most every 250 ms, and lets only the first answer be stored.
- A candidate drops a fetched piece while its disk is behind, and asks again. No test shows this part.

**Tests.** `PeerMemoryTest`, in the simulator, covers the reads, the loads and the mends. Only the first case, rerun on real processes, shows the bound on kept pieces.

**Cost.** No format or message changes. A loop with little memory reads only a few large pieces at once, and a piece may be read twice for two sync nodes. A burst of large appends to streams that a follower must load can be sent twice. The effect on speed was not measured.
