# A process that restarted beside a dead peer froze its streams

**Found by.** The outside review of `90fe847`.

**How it showed.** One node of three died, and the process of another was killed and started again within ten seconds. Their streams then waited for the dead one for ever, though a majority was up.

**Cause.** After any unclean stop a node doubted its disk, and only all its peers together could prove it.

**Fix.** The node notes each flushed journal position in `/dev/shm` before anything relies on it. A reboot clears that, and no copy of the disk has it. If the note is of the last boot, its writer is dead and the disk
reaches it, the registry treats the start as one after a clean stop.

**An attempt that the model refuted.** At first that was all. But a leader sends entries before it has flushed them, and a peer on an old disk that has yet to compare with it counts on it to remember them.
With both taken for proven, an entry that the peer and a third node had committed was lost. So the machine's word now does not spare the comparison while any peer has yet to compare with the node.

**Tests.** `SameMachineTest`, `SharedMemoryWatermarkTest`, and the model's "same machine" runs. The simulator kills processes and puts back disks both with and without a reboot.

**Cost.** A store to memory for each flush, and a page of `/dev/shm` for each data directory, which a clean stop gives back.

**What remains.** After a reboot no fix is possible. Say that b reboots and c is dead. Either b's disk is sound, or it is old and has forgotten an event that only b and c held. The two cases leave a and b exactly alike,
and going on in the second loses an acknowledged event. So the stream waits (`FrozenStreamIssues`).

**Since then.** [`cluster vouch`](../vouching.md) ends that wait, and the test is in `VouchTest`.
