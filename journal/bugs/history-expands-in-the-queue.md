# Incoming history was bounded by its compressed size

**Found by** an outside test of replication's memory, as a lead. No node was seen to run out of memory from it.

**How it showed.** In the test below, a node whose loop was busy took in all of 100 small frames that stood for a megabyte each. Its bound is 4 MiB.

**Cause.** `Intake` counted a frame's bytes on the wire, but sealed history is expanded before it is queued for a loop. And all the frames of one read were decoded, however full the intake was.

**Fix.** A frame counts as what it expanded to. The rest of a read waits, still compressed, until there is room.

**Test.** `TransportTest.compressedHistoryIsExpandedNoFasterThanTheLoopsTakeIt`.

**Cost.** None was measured.
