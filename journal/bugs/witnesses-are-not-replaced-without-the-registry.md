# Without the registry, a stream at factor 1 stops though its node reaches other peers

This one is open.

**Found by.** A tester who attacked the core.

**How it shows.** A node loses its peers for 3 s, the registry stops, and the links come back. The node's streams at factor 1 refuse everything until the registry returns.
They also stop if two of the node's three witnesses die during the outage, while other peers are up. Nothing is lost, and no answer is wrong.

**Cause.** Only the registry chooses a node's [witnesses](old-disk-passes-for-good.md), since it must know whom to hear at that node's next boot. It drops one that the node cannot reach, even if no other can take its place.

**Considered, and not tried.** Keeping such a witness would cure the first case, but the node could then not reboot for as long as a peer stayed dead. Letting a node choose for itself would make every boot wait for all its peers.

**Test.** `FrozenStreamIssues.aSoleOwnerThatReachesItsPeersAgainServesWithoutTheRegistry`, which is expected to fail.
