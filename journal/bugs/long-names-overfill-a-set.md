# Tails with long names crashed a node within their bound

**Found by** an outside test of the limits, at 70ac8b2b.

**How it showed.** A node with a heap of 256 MiB ran out of memory at about 86,000 tails in sets, whose names had 255 bytes. The bound was 111,848.

**Cause.** Every tail counted as 2,400 bytes. The set, the node's own client and the leader each keep its name.

**Fix.** A tail counts as 2,320 bytes, and eight more for each byte of its name. The factor is an estimate with slack: the crash came at about 3,100 bytes a tail, and such a tail now counts as 4,360.

**Test.** `TailSetTest`.

**Cost.** A node takes fewer tails if their names have over ten bytes.
