# A merge that a full disk cut short is not tried again when room returns (open)

**Found by.** A tester of storage, at `ec322a7d`.

**How it shows.** Another program filled the disk of a node with 105,000 small streams, so its merge of states was abandoned. The program then left 208 MiB free, which is enough for the merge and for appends after it, but not for appends before it.
Appends stayed refused for the 70 s that were watched. One truncation made the merge run, and appends were taken 26 s later.

**Cause.** That merge is asked for only at a start and after a spill, and a node that refuses appends soon stops spilling.

**Not tried.** It should be asked for again, between two spills, once the free room has grown. Until then, free more room, delete anything, or restart the node. There is no test.
