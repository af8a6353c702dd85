# One full follower swamped its leaders

**Found by** an outside test of replication, at 70ac8b2b.

**How it showed.** With 150,000 streams and one disk of three full, the leaders sent it 46,000 pieces a second, and 70% of appends failed. With that node dead, none failed.

**Cause.** The follower dropped events and answered probes. So each stream that was written kept a leader that sent them again four times a second, for ever.

**Fix.** A node with no room for events grants a repair rate of 0 in its frames. `Peers.takesEvents` is then false, and rows, senders and anti-entropy pass it over like a dead member. It still gets rounds and marks, so it confirms reads and votes. Regaining room counts as a return, which sets off a thorough sweep.

**Rejected.** Going by the flag `full`, which is raised 32 MiB earlier. Followers need that margin to take what a leader with the same disk has taken. A new flag would have had to wait for the next cluster version, while every release reads a rate of 0.

**Tests.** `BesideAFullDiskTest`: 2,660 dropped pieces before, and none after.

**Cost.** One more test of free space for each frame. A full follower that runs 70ac8b2b is not spared.
