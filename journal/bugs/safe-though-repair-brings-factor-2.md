# A node was called safe to wipe while repair was about to bring it streams at factor 2

**Found by.** A tester of the operator's tools.

**How it showed.** Twelve streams at factor 2 had both copies in one zone, and one of their nodes was restarting. `node safe-to-restart` passed for a new node in another zone. Repair then moved a copy of each to it, and stopping it stopped them.

**Cause.** The check [knew of the default factor and of waves](safe-while-new-streams-get-one-copy.md), but not of the repair that spreads a quorum over zones.

**Fix.** A node is not safe while a stream with fewer than three replicas is crowded into one zone, and could be spread to it.

**Test.** `ZonesTest.aNodeIsNotSafeToWipeWhileRepairMayBringItStreamsWithTwoCopies`.

**Cost.** The check refuses more often in such a cluster. `--allow-unreplicated` accepts it.
