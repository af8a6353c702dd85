# A retirement without force froze a dead node's streams

**Found by** an outside test of the new rules for witnesses, before their release.

**How it showed.** n1 was killed. The drained n4 was retired without force, and n2 was restarted cleanly. n1 returned on its true disk, and its streams at factor 1 waited though every node was up.

**Cause.** The retirement passed because two witnesses of three sufficed. But a witness that has restarted counts only beside the whole panel, so a later restart made n4's word necessary.

**Fix.** A retirement without force is refused for any witness that has yet to testify for a crashed owner. An owner that looks up must first replace it, since it may just have died.

**Rejected.** Not waiting for a witness that was retired without force: the owner and one witness on old copies would then serve a shorter stream, and nobody would have accepted that risk.

**Test.** `WitnessAssignmentTest.theFirstOfThreeIsKeptUntilTheOwnerIsBackSinceAnotherMayRestart`. It replaces a test that required the first of three to be let go.

**Cost.** Such a retirement waits for the owner's return, or needs force. In a cluster of four or more, retiring a node that runs takes a few heartbeats longer. The fix applies from the third cluster version.
