# A "no stream" append was told that it lost to its own event

**Found by.** The outside review of `90fe847`.

**What.** A gRPC append that recreated a deleted stream was repeated after its id had been forgotten, and met a conflict.

**Cause.** The leader recognises an old retry by the events at its expected position, and was asked only about position 0.

**Fix.** It is asked about the position where the last deletion left the stream.

**Test.** `StreamsTest`.

**Cost.** None.

**A hole in the first fix.** If the stream had been truncated since, the last deletion no longer showed where the append had been stored, and the retry met a conflict until its event was freed.
The leader is now asked about every deleted position before a conflict is answered. With over 32 of them the answer is "unknown", as it already was once they had been freed.
`NoStreamRetryTest` and `NoStreamTest` show it. A losing "no stream" append to such a stream costs up to 32 more requests inside the cluster.
