# A slow flush could hide that the registry was old

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** A node created a stream and acknowledged an append while the flush of its mark of the registry hung, and then lost power. The registry was put back to before the creation. Nobody noticed, and the stream did not exist.

**Cause.** The node waited only 250 ms for that flush, and took a failed write for a finished one. It did not wait at all for a record that it learnt from an ordinary lookup or a job, as it does when the answer to its own change is lost.

**Fix.** A boot, a changed record, a page of a job, and a lookup of a stream that lists the node are handed over only once the mark is flushed. If the write fails, or takes 30 s, the node is told that the registry is unavailable, and asks again.

**Test.** `SlowMarkTest`.

**Cost.** Each step of a creation or a move on a slow disk waits for one more whole flush, and so do those lookups and pages. A node that cannot write the file does not start, and creates and moves nothing.
