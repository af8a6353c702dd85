# A dead node cannot be retired while a peer gets no answers from the registry

**Found by.** A tester who cut one link in one direction.

**How it shows.** One node is dead for good. The heartbeats of one of its peers arrive, but the registry's answers do not. `node retire --force` then ends "unknown" after its deadline, also with `--accept-data-loss`, and nothing changes.
It succeeds once the link is mended, or once that peer is stopped or wholly cut off.

**Cause.** A retirement waits until each peer that is up has said whether it needs the dead node's word. The question travels in an answer to a heartbeat, so that peer never hears it.

**An attempt that failed.** Force was made to count such a peer as down. The retirement then went through, but a peer that is down may have crashed, so every stream that the two shared had to be recovered by hand, though a majority of its disks was sound.
That is worse than waiting, so it was taken out.

**Fix.** The peer now gets its answers [through another node](../relaying.md). The retirement still waits if no node can relay for it; stopping it ends that wait.

**Test.** `PartialCutTest.aDeadNodeIsRetiredByForceWhileItsPeerGetsNoAnswersFromTheRegistry`.
