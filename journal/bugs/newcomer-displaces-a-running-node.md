# A clone or a namesake displaced a node that was running

**Found by.** The outside review of `90fe847`.

**What.** A snapshot of an idle node's volume was started at another address, and was admitted at once. Both processes acknowledged an append at the same position. Separately, a process with a mistyped name waited for ever,
and had the real node retired when that stood still for three seconds.

**Cause.** The registry asked for silence only from a start with an older boot number, and a clone has the current one. A start that was told to wait asked again for ever, so it won at the holder's first pause.

**Fix.** Every start now waits until the last boot has said farewell or fallen silent. At another address, the node's peers must have lost touch with it too, since a node that is cut off from the registry alone goes on serving. The registry
notes the log position at which a newcomer first asked, and refuses it once a heartbeat shows that the holder has seen that position. That needs no clock, and a dead process's late heartbeat refuses nobody. See [registry.md](../../docs/design/registry.md#node-starts).

**Test.** `DuplicateNodeGuardTest`. The model has one process for each node, so it does not cover this.

**Cost.** A node that was killed starts no sooner than 2 s after its last heartbeat, or about 6 s at a new address. A node's row in the registry has one more field; older rows still open.

**Later.** A clone that advertised the node's own address, as after a host name has moved, was still admitted while the node was cut off from the registry alone. The node's later events were lost. Such a start now waits
while a peer that has had 2 s to miss the node still reaches it (`DuplicateNodeGuardTest.aCloneUnderTheSameAddressWaitsWhileAPeerStillReachesTheNode`). An ordinary restart waits no longer than before, unless a peer is slow to report.

**Left.** Under the node's own address, a clone is still admitted between 2 s and about 7 s after the node's last heartbeat. Asking the peers then would treble the time of every restart after a crash.
A node that is frozen, or cut off from the registry and all its peers, from before the clone asks until it is admitted cannot be told from a dead one. Its [witnesses](old-disk-passes-for-good.md) now stop answering it before the clone starts, so it acknowledges nothing and answers no read.
The only node of a cluster went on answering reads, which was [fixed later](displaced-lone-node-reads.md).
