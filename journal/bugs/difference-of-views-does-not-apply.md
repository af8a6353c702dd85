# A node sent a difference of views that did not apply

**Found by** an outside reading of the code.

**How it showed.** In the test, the holder of view 1 was sent "view 6 to 22", which it cannot use. Asking that node again gave the same.

**Cause.** A node's changes can overlap, since the registry sends more than is lacking. A merged change took its starting version from its first part, though a later part reached further back.

**Fix.** It starts at the earliest version of any part.

**Test.** `ViewHistoryTest.aDifferenceAppliesThoughTheChangesInItOverlap`. Its first form used a whole view as the long change, and passed, since that is too large to be kept.

**Cost.** None.
