# The registry stopped with two of three members up

**Found by.** The outside review of `90fe847`.

**What.** One member died, and the process of a second restarted within 10 s, before the first had been suspended. The registry served nothing until the dead one was started again.

**Cause.** Nothing on a disk shows that it is not an old copy, so a restarted member had to hear from every voter what it might have forgotten.

**Fix.** The member keeps that floor itself, in a file under `/dev/shm` (`VoteWatermarkFile`), and raises it before a vote, an acknowledgement or a commit can be seen outside. The file outlasts the process, and no copy of the disk has it.
If the next process has a log that reaches the floor, a majority's answers are enough. Otherwise it waits for all, as before.

A first version kept, of a leader's own entries, only those that it had committed. The model showed a member that then voted without an entry that it had once held and that others had committed since. It now keeps all that it has flushed when it sends.

**Tests.** `ProvenDiskTest`, and the model's runs with `KEPT`. The other tests of old disks have no such file, and so cover the reboot.

**Cost.** One write to memory for each command on each member, and a page of `/dev/shm` for each Raft id until a member starts a day after its last use.

**What is left.** After a reboot the file is gone, and no fix is possible. Take members A, B and C. In one history B and C commit an entry that A lacks, C dies, and B reboots on a copy from before that entry. In another there is no such entry, and B's disk is sound.
A and B hold the same bytes in both, so if they go on in the second they lose the entry in the first. They therefore wait (`bin/known-issues registry-stops-with-two-of-three-up`).

**Later.** The file [could be out of date](stale-floor-proves-an-old-copy.md).

**Since then.** [`cluster vouch`](../vouching.md) ends that wait with no restart. `ProvenDiskTest` and `PowerCutTest` have replaced the script.
