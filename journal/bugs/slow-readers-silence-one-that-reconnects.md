# Slow readers silenced a fast one that reconnected

**Found by** an outside test of the memory for tails.

**How it showed.** Beside 60 readers of a long history at 30 KB/s, a reader that reconnected 100 small events behind got none of them in time.

**Cause.** A new reader has not shown that it keeps up, so any batch of over 32 KiB queued behind the slow readers' megabytes.

**Fix.** The room that such a batch must leave free now grows with its size, up to 256 KiB, which is less than any reader that is far behind is sent. Below that size it waits for no turn.

**What is left.** A new reader that is far behind cannot be told from the slow ones, and waits its turn among those of its own caller. That has [a later fix](far-tail-waits-behind-slow-readers.md).

**Test.** `TailMemoryTest.aNewReaderThatIsOnlyALittleBehindPassesSlowOnesOfItsOwnCaller`.

**Cost.** Batches of middling size may use part of the quarter that is kept for prompt readers.
