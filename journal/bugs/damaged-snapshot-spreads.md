# One flipped bit was copied to every registry member

**Found by.** The outside review of `90fe847`.

**What.** A bit flipped in a cold file of the registry's leader. The members' disks were then replaced one at a time, and the cluster was healthy after each. All three ended up with the damaged file.

**Cause.** A snapshot's files were sent as they were read. Ratis's digest covers only the transfer, and RocksDB checks a block only when something reads it.

**Fix.** The sender, whether a leader or a donor, first opens the snapshot and verifies every block. The receiver does the same before Ratis drops its old state, and each member scrubs its latest snapshot once an hour.
A member whose snapshot fails twice marks its directory and exits. It then counts as a lost disk, so that it is neither elected nor copied from. No rule of the model changes.

**Tests.** `DamagedSnapshotsTest`.

**Cost.** Joining reads the snapshot once more at each end, and no snapshot is made while one is being verified. If only two members vote and one is damaged, the registry waits until that one is started on an empty directory.
