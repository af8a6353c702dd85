# Relays were sought among nodes that were out of reach

**Found by** an outside test of partial cuts.

**How it showed.** Clients lost their route to 8 of 16 nodes, and half of them took 3 to 8 s to be relayed.

**Cause.** Peers were tried in the order of their ids, up to 2 s apart, and a zone often has adjacent ids.

**Fix.** Peers that have just been heard come first, then those with a connection, and the rest in a scattered order. None is tried twice before all have been.

**Test.** `RelayTest.aRelayIsSoonFoundThoughAWholeZoneIsOutOfReach`.

**Cost.** None.
