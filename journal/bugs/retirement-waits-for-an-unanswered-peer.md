# A dead node cannot be retired while a peer gets no answers from the registry

**Found by.** A tester who cut one link in one direction.

**How it shows.** One node is dead for good. The heartbeats of one of its peers arrive, but the registry's answers do not. `node retire --force` then ends "unknown" after its deadline, also with `--accept-data-loss`, and nothing changes.
It succeeds once the link is mended, or once that peer is stopped or wholly cut off.

**Cause.** A retirement waits until each peer that is up has said whether it needs the dead node's word. The question travels in an answer to a heartbeat, so that peer never hears it.

**An attempt that failed.** Force was made to count such a peer as down. The retirement then went through, but a peer that is down may have crashed, so every stream that the two shared had to be recovered by hand, though a majority of its disks was sound.
That is worse than waiting, so it was taken out.

**Fix.** The peer now gets its answers [through another node](../relaying.md).

If no node can relay for it, force goes by the peer's last heartbeat (`SoleCopies.isPassedOver`). The probe only guards against a crash that the registry has yet to notice, and a forced retirement already has a rule for that:
a peer that restarts uncleanly before it has reported on the retirement needs the retired disk. So its streams wait only if it really crashes. This applies from the third cluster version.
Without force the retirement still waits, since that promises that no stream will need the disk.

**Test.** `PartialCutTest.aDeadNodeIsRetiredByForceWhileItsPeerGetsNoAnswersFromTheRegistry`, and the two tests after it.
