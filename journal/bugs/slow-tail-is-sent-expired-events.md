# A slow tail was sent events that had expired

**Found by** an outside review of the documented limits, at 70ac8b2b.

**How it showed.** A tail stopped reading, and its next events expired. When it read on it was sent them, however long ago that was, unless another request had come meanwhile.

**Cause.** Only requests and the freeing of space raise a stream's expiry position, and a tail was judged as of its opening.

**Fix.** A tail whose next event has been due for half a second waits until the leader has committed the present expiry position, and goes on from there. Without that slack, the tail of a busy stream would find more events due after every commit, and never be sent one.

**Test.** `SlowTailExpiryTest`.

**Cost.** Such a tail waits for a round and a flush, at most twice a second for each stream.
