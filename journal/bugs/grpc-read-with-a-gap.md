# One gRPC read could have a gap inside it

**What.** A read from 0 of a stream with a count limit gave revisions 23 and 25. The gRPC layer fetches page after page, and when the next events had gone in
between, the node started the next page at the first that was kept. The Java client ends a read there, for P2; the gRPC layer had its own loop, and went on.

**How found.** By the fault run's check from outside, six times in 90 s, with no fault. A reading of this very code for wrong answers had seen the skip minutes
earlier, and had passed it as harmless.

**Fix.** The read ends when a page does not start where the last one ended. `hostile.test.js` truncates a stream under a slow reader.

**Lesson.** A layer that pages for itself takes on every rule of the layer that it pages over.
