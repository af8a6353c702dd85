# A tail was silent while its leader's disk hung

**Found by.** The outside review of `90fe847`.

**What.** One disk of three hung while a tail was reading history from it. The tail heard nothing for a minute or more, and reads of that history failed.

**Cause.** A read of history had no deadline, and did not count as the disk's delay. So the node stayed fit, and its peers sent clients back to it.

**Fix.** A read of history that has taken over half a second counts as the disk's delay, so the node soon calls itself slow. A slow leader hands over a stream whose tails wait for its disk, as it does one that is asked for.
If it cannot, it ends those tails after 3 s. The client then asks the other members, and reports an error if its deadline passes with no delivery.

**Test.** `SilentTailTest`.

**Cost.** A disk that takes over 3 s for every read no longer serves tails from history, as it did not serve reads.
