# A registry that was behind its nodes went unnoticed, and the cure destroyed its newest data

**Found by.** The outside review of `90fe847`.

**What.** Every process was killed, and the registry came back from copies that were 30 s old. It called the cluster healthy, and acknowledged streams answered "no such stream".
When it did notice, its advice was to start a majority on their newest directories. Those then copied the third member's old log over their own.

**Cause.** A node saved the registry's position every ten minutes, and sent it only with boots and heartbeats. A bare position is also outgrown by an old registry that goes on ticking.
For the cure, Raft ranks logs by term, the old copies had elected a leader since, and a restarted member does not know which of its entries were committed.

**Fix.** A `RegistryMark` names a command by its position and by a number that its leader made up at its start. A term would not do, since an old copy uses the same terms again.
The node's link sends its mark with every request, and flushes it before it hands over a boot or a changed record. The registry checks it against a table of who proposed what (`History`).
Members of a registry that is found behind mark their directories, and count as empty from then on. Each member also keeps its own last committed mark, and neither follows nor copies a log that lacks it.
The model in testing/spec/ has one old disk, and does not cover this.

Putting the mark in the node's journal was considered and dropped: the journal is recycled within seconds, and an idle node writes none.

**Tests.** `OldCopiesTest`.

**Cost.** A batch of creations or moves waits for one more flush on its node, and an idle node or member flushes 64 bytes twice a second. That wait at first [ended after 250 ms](slow-flush-hides-an-old-registry.md).
Requests and answers grow by about 28 bytes. The log has one new kind of request and the state one new kind of row.
If nodes have seen two different histories, neither serves until the nodes of the other are stopped.

**A hole in the first fix.** An old copy that lacked exactly one command was not noticed. Its next leader's first Raft entry took that command's position, and the history credited the position to the leader before.
A leader's row now begins just after its predecessor's last command. `HistoryTest` shows it.
