# A read of history waited for a stalled disk without a deadline

**Found by.** The simulator, with seeds 9502024 and 9502261.

**How it showed.** A node left a read unanswered for over 10 s, for as long as its disk was stalled. The Java client gives such an attempt up by itself, so no answer was wrong.

**Cause.** [Appends were given a deadline](append-waits-for-a-stalled-disk.md) for that wait, and reads were left out, so that a very slow disk could still be read.

**Fix.** A read that waits for the disk is sent elsewhere after 8 s (`Pages.fetch`).

**Test.** `SlowNodeTest.norDoesAReadWaitForOneForEver`.

**Cost.** A page that takes the disk over 8 s cannot be read.
