# Full followers went on filling through elections

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** Two members of three were full, and their leader had room. One writer put 20 MB on each of their 8 MB disks in the simulator, where a real node would have stopped.
Its appends ended as "unknown" or stored, never as refused.

**Cause.** The leader asked only its own disk. Its followers turned the events away, so it got no further and handed the stream over. A candidate fetches the best log whatever room it has,
so the full node took the events after all, and the next append began the same round. A follower that had fallen behind caught up in the same way, and a forced recovery never asked its heir either.
Nor did a node count what it had taken and not yet flushed, so a burst went past its reserve.

**Fix.** Every frame between nodes says whether its sender has room for appends, and a leader refuses them unless a majority has. A full candidate yields instead of fetching committed events.
It still fetches an uncommitted tail, which is short and would otherwise block reads and deletions. A full node refuses a salvaged copy, and each shard counts its own backlog. The model has no disk space, so it is unchanged.

**Tests.** In `FullDiskTest`: `appendsAreRefusedOnceAMajorityIsFullThoughTheLeaderIsNot`, `aFullFollowerDoesNotCatchUpByStandingForElection`, `aBurstDoesNotTakeAFollowerPastItsReserve` and `aFullNodeTakesNoSalvagedCopy`.

**Cost.** One more byte in each frame between nodes. A stream whose majority needs a member that is both full and behind waits until that has room.
