# Without the registry, a stream at factor 1 stopped though its node reached its peers again

**Found by.** A tester who attacked the core.

**How it showed.** A node lost its peers for 3 s, the registry stopped, and the links came back. The node's streams at factor 1 refused everything until the registry returned. Nothing was lost, and no answer was wrong.

**Cause.** Only the registry chooses a node's [witnesses](old-disk-passes-for-good.md), since it must know whom to hear at that node's next boot. It dropped one that the node could not reach, even if no other could take its place.

**Fix.** While a node reaches fewer than two peers, the registry leaves it those of its witnesses that still send heartbeats. It never keeps so many that the one within reach would no longer do.
A witness that has fallen silent is still dropped, or the node could not reboot for as long as a peer stayed dead.

**Tests.** `WitnessesTest.theyGoOnOnceItsPeersAreInReachAgainThoughTheRegistryIsNot` and `aPeerThatWasOutOfReachForAMomentStandsInForOneThatDies`.

**Cost.** In a cluster of two or three nodes a dead witness is dropped after two seconds instead of about one, and a node that reboots within that time waits for it.

**What remains.** The streams also stop if two of a node's three witnesses die during an outage of the registry, while other peers are up. A boot must hear one of every set of peers that could have witnessed.
If any peers could stand in, it would have to hear nearly all of them, and one dead node would hold up every reboot in the cluster. So this stays open (`FrozenStreamIssues`).
