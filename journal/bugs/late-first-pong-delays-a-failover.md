# One late first pong delayed a client's next failover

**Found by** an outside reading of [the fix for far clients](far-client-never-reads.md), as a lead. The test below reproduced it, against scripted nodes only.

**How it showed.** A connection's first pong took 4 s, and the node then fell silent. An append left it after 3 s instead of 0.7 s.

**Cause.** The limit for suspicion follows the shortest of the last three round trips, and there had been only one.

**Fix.** The time that the connection took to open stands in for the pings that have yet to be made. A far client's greeting is slow too, so it still learns its limit from one pong. Simply waiting for three would have withdrawn its first calls three times.

**Test.** `SuspectLinkTest.oneLateFirstPongDoesNotDelayTheNextFailover`.

**Cost.** A link that becomes slow between its greeting and its first ping needs three pongs to show that, as any older one does.
