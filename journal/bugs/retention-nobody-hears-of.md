# A change of retention that the replicas never heard of

**What.** Three faults with one cause: the record was the truth, but nothing made a replica learn it.

1. The registry commits a change and its answer is lost. A move in that state is listed as work, but a settled record is not, so the quorum stays in the old epoch. Space never came back,
   and an age limit that had been lifted went on deleting.
2. The only copy is rolled back to just before a change. The registry had witnessed the disk as it was before it stored the new record, so it admitted it, and the deleted events showed again.
3. A replica is cut off while an age limit is lifted. It trims by the old limit, and those events are lost once it leads.

**How found.** The first by 3 of 1,800 seeds, once they waited idle for space to come back. The others by scenarios that were written from reading the code.

**What it taught.** A stale record was harmless as long as it could only make a node refuse. Trimming was the first thing that a replica did to its data on its own word.
