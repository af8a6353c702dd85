# A leader gave up its streams because its followers paused in turn

**Found by.** A tester who attacked the fix for [a leader that loses packets](leader-that-loses-packets.md).

**How it showed.** Two followers paused for half a second in turn. Their sound leader took itself for lossy, and handed its streams to them.

**Cause.** A leader counts a link's stalls against itself if the peer says that its other links are sound. A node that has stood still has seen no stall, and so said that.

**Fix.** For ten seconds after its loop has been late, a node says that it does not know how its links are.

**Test.** `LossyNodeTest.aLeaderWhoseFollowersPauseInTurnKeepsItsStreams`.

**Cost.** A leader that does lose packets is found out later if its peers are overloaded too.
