# A vouch covered a later start

**Found by** outside tests of crashes and disks, at 70ac8b2b.

**How it showed.** A node was started on an old copy and stopped while it waited. `cluster vouch` then truthfully named no node. The next start served 1 of 6 acknowledged events, and acknowledged another at position 1. The same happened at factor 3, and to a process that died just after its boot was issued.

**Cause.** The vouch marked whoever had last asked to start, and every node's last boot, however long ago those processes had ended. Only its answer tested whether they ran. A later process on that machine inherited the earlier one's attempt, and with it the mark.

**Fix.** The vouch marks only the processes that are running or starting. `Boot` now names its process apart from its attempt, so a process that takes over an attempt or a boot takes over no vouch. Testing for silence alone would have left the two seconds in which a dead process still looks alive.

**Tests.** The first three cases of `DiskVerificationTest`, and `BREAK=VOUCH_COVERS_ENDED_PROCESS` in the model of witnesses. The model had missed it because its operator never vouched while an old copy lay unused in the node's directory.

**Cost.** A later encoding of `Boot`, and a field in the node's row. The fix applies from the third cluster version.
