# `--expect -1` dropped the condition

**Found by.** The outside review of `90fe847`.

**How it showed.** `stream delete chat --for-good --expect -1` deleted a stream that ended at 2, and `append --expect -1` stored its events anywhere.

**Cause.** The number was handed to the client, for which -1 means "no condition" and the largest number "the stream exists". `--from -1` likewise meant the end.

**Fix.** `--expect` and `--from` take only positions. Any other number is wrong usage.

**Test.** `ArgumentsTest.aNumberThatIsNoPositionIsRefused`. **Cost.** None.
