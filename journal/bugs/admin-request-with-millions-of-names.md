# One admin request killed a small node

**Found by.** The outside review of `90fe847`.

**What.** Any token could send a list of 16 million empty names, and end a node with a heap of 400 MiB.

**Cause.** The list was built before the request's size or the caller's rights were looked at.

**Fix.** The lists of a client's frame may have 262,144 items together, which is checked before they are read.

**Test.** `LongListsTest`.

**Cost.** Such a frame ends its connection, with an explanation. No valid request comes near the bound.
