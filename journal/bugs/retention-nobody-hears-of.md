# A change of retention that the replicas never heard of

**What.** Three faults with one cause: the record was the truth, but nothing made a replica learn it.

1. The registry commits a change and its answer is lost. A move in that state is listed as work, but a settled record is not, so the quorum stays in the old epoch. Space never came back,
   and an age limit that had been lifted went on deleting.
2. The only copy is rolled back to just before a change. The registry had witnessed the disk as it was before it stored the new record, so it admitted it, and the deleted events showed again.
3. A replica is cut off while an age limit is lifted. It trims by the old limit, and those events are lost once it leads.

**How found.** The first by 3 of 1,800 seeds, once they waited idle for space to come back. The others by scenarios that were written from reading the code.

**Fix.** For the first two, the leader journals that its record is in doubt, and sends the change only after the flush, so the registry witnesses a disk that has the note.
The note lists the replica as unsettled, and only a later epoch clears it. It is settled by a change to the same retention and not by a lookup, which a change that is still
on its way could follow. The same note holds appends back during a conditional change, in place of a time limit that let both win. For the third, trimming by age needs a
fresh lookup that began after the time that it goes by.

**What that left.** The note was on one disk, and a node that took over did not know of it: see [a deletion that took later appends](deletion-takes-later-appends.md).

**What it taught.** A stale record was harmless as long as it could only make a node refuse. Trimming was the first thing that a replica did to its data on its own word.
