# The manual's order of a promotion hid an erasure from subscribers

**Found by** an outside test of the operator's tools, by a model, which followed the manual on real processes.

**How it showed.** The manual had the operator erase again first, and then lower saved positions to each stream's end. The erasure's record was by then part of that end, so a subscriber that had been ahead resumed behind it, and kept the erased content.

**Fix.** The two steps have changed places, as they are for a restore.

**Test.** None of the project's own, since only the manual changed. The script that showed it follows the manual's order, and passes.
