# A tail on history that no copy could serve retried for ever

**Found by.** The outside review of `90fe847`.

**What.** The same part of a stream was damaged in every copy. A read failed, but a tail got neither events nor an error.

**Cause.** The node opened the tail and then refused it, and every opening renewed the client's deadline.

**Fix.** The node says where the stream ends when it opens a tail. If the tail is behind that, only a delivery renews its deadline, unless the subscriber itself is holding events.

**Test.** `SilentTailTest`.

**Cost.** None.
