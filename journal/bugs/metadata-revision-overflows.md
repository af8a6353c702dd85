# A revision of metadata could overflow

**Found by** a reading of the leads that an outside test of bad input had left.

**How it showed.** A native request with the admin right stored revision 2⁶³ − 1, which no later one could follow.

**Cause.** The client chooses the revision, since a restore keeps it, and the node took any.

**Fix.** One of 2⁵² or more is invalid.

**Test.** `MetadataStreamTest.soIsARevisionThatNoOtherCouldFollow`.

**Cost.** None.
