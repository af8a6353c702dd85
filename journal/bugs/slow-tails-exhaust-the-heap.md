# Readers over HTTP or gRPC could run a node out of memory

**What.** 900 HTTP tails of a stream of 1 MB events, none of which read anything, ended a node with a 512 MiB heap in about two seconds. So did 5,000 gRPC
readers of a stream of 1 MB. Both APIs had a bound of 64 MiB. HTTP tails were never counted against it, and gRPC counted a page only when the connection's thread
got round to sending it. The node's own client delivered pages faster than that, and they piled up in the thread's queue.

**How found.** By reading the code for what a hostile caller could do, and then with a test of each: `BadInputTest` and `hostile.test.js`. Both ended in
`OutOfMemoryError` before the fix. The first gRPC test, with 3,000 reads of one large event, did not: it took many small events, which are slower to encode.

**Fix.** Events are counted on the client's thread, as they arrive. An HTTP tail that is far behind while all tails together are over their bound is closed, and
resumes from its last id. A gRPC call that has been evicted drops its pages without encoding them.

The HTTP test still failed after that. The core had a hole of its own: a tail's read from disk reserves what its credit allows, 128 KiB or less, but always
gets one whole event, of up to 1 MiB. So 900 reads were admitted on room for an eighth of them. It now reserves room for the largest event.
With that fix alone, and HTTP's bound lifted, the test runs out of memory too, so both were needed.

Plain HTTP reads have the same gap as tails, and got the same treatment; each also gathers less when many run at once. That is reasoned, not measured: 900 of them did not
exhaust the heap, on a busy machine, perhaps only because their deadline came first.

The same reading found that a refused gRPC call keeps its memory until the caller ends it, so a stranger with no token could hold 10,000 on each of 3,000
connections. Beyond 25,000 calls in all, a connection that keeps more than a few refused ones is now closed.

**Lesson.** It is [the native port's bug](one-reader-exhausts-the-heap.md) again, one layer up. When a bug is a shape, look for the shape elsewhere.
