# A recovery did not notice an erased last frame

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** The header of a journal's last frame was overwritten with zeros. `stream recover` reported no damage, and the positions of that frame's events went to new ones.

**Cause.** The journal ended wherever no frame began. Unused space is zeros, or what an earlier use of the segment left, so an erased frame looked like space that had never been written.

**Fix.** Each frame is written together with an end marker in the block after it, and the next frame replaces that marker. A salvage that finds no marker where the frames end reports damage, and the streams stay lost until the operator gives `--on-damage`.
That holds however much is erased. A node's own start ignores the marker.

**Not chosen.** The position that the registry has witnessed misses a frame that was acknowledged just before the end, and cannot tell damage from a backup. A trailer inside the frame is erased with it, since most frames are one block.

**Test.** `JournalTest.aSalvageReportsALastFrameThatIsErasedInPartOrAltogether`.

**Cost.** Every journal write is 4 KiB longer, and each 8 MiB segment takes one more flush. The effect on speed has not been measured. Old directories open as before, and get a marker at their first start.
One that an earlier version wrote last has none, so a recovery from it needs `--on-damage`.
