# An idle client whose nodes had all moved tried every old address

**Found by** an outside reading of the client, as a lead. The test below reproduced it, against scripted nodes only.

**How it showed.** Every node got a new address while the client was idle, and the old ones dropped packets. Its next append took 6.8 s with three nodes, and 8.7 s with ten. With sixty it ended "unknown" after 30 s.

**Cause.** The client asked its seeds only once every node was down, and found them down one at a time. With the new view in hand, it still waited up to 5 s for its attempts at the old addresses.

**Fix.** It also asks the seeds after it has lost three nodes with no answer from any in between. When a view gives a node a new address, the connection to the old one is closed, unless it has just been heard.

**Test.** `SuspectLinkTest.anIdleClientWhoseNodesHaveAllMovedSoonAsksItsSeeds`.

**Cost.** A client that loses three nodes at once may fetch one view that it did not need.
