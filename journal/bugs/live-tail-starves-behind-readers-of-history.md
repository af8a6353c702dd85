# A live tail fell silent behind slow readers of history

**Found by** an outside test of clients. No release has the bug.

**How it showed.** A fast SSE tail was open on a heap of 256 MiB. Then 240 slow readers of other streams' history came from the same address. The tail got nothing for the remaining 43 s, and no error.

**Cause.** A reader counted as keeping up once it had waited longer for a batch than it took to read the last. A socket's buffers take the first batches at once, and in a crowd the next fetch is slow. So the whole crowd passed that test, and took the quarter of the memory that is kept for prompt readers.

**Fix.** A subscription learns where its stream ends when it opens. A wait for a batch from before that end no longer counts as keeping up. The tail is now at most 1.9 s late, in a script that writes once a second.

A larger allowance for the fetch was rejected, since a larger crowd outlasts any.

**Test.** `TailMemoryTest.norForReadersOfHistoryWhoseSocketsTookTheirFirstBatchesAtOnce`.

**Cost.** A fast reader that is far behind has no share of that quarter until it has caught up.
