# Nine unfinished requests blocked every HTTP append

**What.** HTTP bodies shared 64 MiB, and when that was full the next byte to arrive was refused. A caller that sent 64 MiB in nine requests and never
finished them kept it full, so every other request with a body got 503. Connections and gRPC calls could be used up in the same way, with no token.

**How found.** By a check from outside. The tests that we had asked whether a hostile caller could exhaust the heap, and watched only native clients meanwhile.

**Fix.** A full budget now evicts from the caller that holds the most. [The design](../port-budgets.md) lists the eight other attacks that worked, two of which
ended the node. `SmallHeapTest` has them all.

**Lesson.** A bound needs two tests: that the node survives it, and that somebody else is served, at the same port, while it is full.
