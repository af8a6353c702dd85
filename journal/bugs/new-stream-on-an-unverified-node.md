# A new stream was placed on a node that waited for its witnesses

**Found by** an outside test of the fixes for old disks, as a lead.

**How it showed.** During a wave to factor 1, a new stream was created on a node that could not serve it.

**Cause.** A creation avoided such a node, but the wave's target replaced its choice afterwards. By reading, it also looked for another node only among those of the stream's slot.

**Fix.** The wave leaves the stream where it is until its target is verified, and any node can stand in. If there is none, the stream waits as it does for a node that is down.

**Test.** `DiskVerificationTest.aWavePutsNoNewStreamOnANodeThatWaitsForItsWitnesses`.

**Cost.** None. The fix applies from the third cluster version.
