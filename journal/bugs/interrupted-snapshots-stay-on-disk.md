# Interrupted transfers of a snapshot stayed on a member's disk

**Found by** an outside test of the fixes, as a lead.

**How it showed.** Each transfer that was cut short left its files until the member restarted, so a bad link could fill the disk.

**Cause.** Ratis gathers each transfer in a directory of its own, and removes it only by completing it.

**Fix.** A member discards what it has received when the same or a later leader begins another transfer, or sends entries.

**Test.** `DamagedSnapshotsTest.transfersThatAreCutShortDoNotPileUp`.

**Cost.** None.
