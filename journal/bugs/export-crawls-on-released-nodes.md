# An export from nodes of 70ac8b2b was slow

**Found by** an outside test of the rolling upgrade. It was never released.

**How it showed.** An export of 19,576 streams took two minutes from released nodes, and 23 s from new ones, under unequal load.

**Cause.** Such a leader tells no size, so each stream was charged a whole page, and none was read ahead.

**Fix.** Its events are taken to be as large as those that were read lately. The estimate starts at a page, rises at once and falls slowly.

**Test.** `PacedStreamTest`.

**Cost.** Where long streams follow many short ones on such nodes, the first reads are charged too little.
