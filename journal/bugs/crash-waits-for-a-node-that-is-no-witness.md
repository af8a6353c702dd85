# A crash waited for a long-dead node that was not its witness

**Found by** an outside test of the new rules for witnesses, before their release.

**How it showed.** n3 died, and n2 restarted with it. Twenty seconds later n1 crashed and restarted. Its streams at factor 1 waited for n3, though its only witness, n2, had run on since n1's last report.

**Cause.** `Testimonies` asked of every witness whether its own disk was credible. That matters only if the witness has read its file from that disk since the owner's last report.

**Fix.** A witness that is known to have run on counts whatever its own disk. One whose last start was before the third cluster version must still be credible, since the time of that start was not recorded.

**Test.** `DiskVerificationTest.aWitnessThatHasRunOnCountsThoughItsOwnDiskAwaitsADeadNode`.

**Cost.** None.
