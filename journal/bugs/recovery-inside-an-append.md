# A forced recovery could keep half of an append

**What.** The fix for [half an append](half-an-append.md) still let committed events be cut anywhere, since the rest were safe on a majority. So a replica that was
catching up could end inside an append, and so could a chunk. If the others were then lost and the stream was recovered from that copy, or salvaged up to a damaged
chunk, it ended inside the append for good. That breaks P1's "together or not at all".

**How found.** By reading, while writing the simulator's check that no log ends inside an append: it could not be strict without an exception for exactly this.
The old cut is kept as the planted bug `catch-up-cuts-append`. The check finds it in the first few seeds. With the check switched off, a client of `WholeAppendsTest` read 18 events of an append of 50.

Seed 203761 at `d7ad256`, before the fix, met another effect. A wild clock had let an append be stored twice, and a new leader loaded the recent ids from a chunk that began inside the first copy.
It took a retry for a misuse of ids.

**Fix.** The leader flags every event of an append but the last, in a spare bit of its header, and a run is cut only after an event with no flag (`EventBuffer.reachWhole`).
So every piece, chunk and salvaged part ends where an append does.

**Cost.** Reasoned, not measured. An append of more than 32 KiB is now one chunk, of up to 4 MiB, so reading one of its events reads all of it, and catching up sends it as one piece.
Smaller appends cost one more store for each event. The other way, to cut the copy back when it is recovered, would have had to undo committed and sealed history.

**What it taught.** "It is committed, so the rest is elsewhere" stops being true in the one operation that exists for when elsewhere is gone.
