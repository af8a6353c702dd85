# A backward read could loop for ever on a damaged key

**What.** With one bit flipped in a chunk's key, so that keys were out of order, RocksDB's `Prev` never returned, and had taken 17 GB when it was stopped.

**How found.** By flipping random bits in a real table file: 2 of about 5,400 flips. The 25 in the ordinary test had all been mended.

**Fix.** Backward reads seek each chunk going forward. Both bits are now cases of `RottenHistoryTest`.

**Lesson.** Turning a library's checksum off hands damaged bytes to code that was never meant to see them. The rare bytes, not the payload, are where
that shows, so it takes thousands of flips to test.
