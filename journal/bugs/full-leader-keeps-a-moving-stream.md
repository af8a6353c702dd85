# A full leader kept a stream that it was moving

**Found by** an outside test of replication, at 70ac8b2b.

**How it showed.** While a full node was drained, each stream that it led refused every append until its copy ended, although two members had room.

**Cause.** No stream was handed over during a move, except by a leader that had lost the registry.

**Fix.** A full leader hands a stream over in any phase of a move. The next leader goes on from what the sync nodes hold.

**Left alone.** A slow leader still keeps a moving stream. It serves, and nodes are often slow just because of a wave, whose copies would then change hands.

**Tests.** `BesideAFullDiskTest.aFullLeaderThatIsBeingDrainedPassesItsStreamOn`.

**Cost.** What a sync node had staged and not yet stored is sent again.
