# A tail whose only node falls silent ends after 20 s, and not 10

**Found by.** The outside check of the promises, with seed 840302.

**How it shows.** An SSE tail heard nothing for 19 s after its stream was deleted for good, while the node that served it could not reach the stream's only node. With that node paused, the error comes after 20 s. With it killed, it comes after the promised 10.

**Cause.** The client waits 10 s before it gives up a silent link, and only then does the tail's own deadline begin. It should count from when the node was last heard.

**Fix.** It counts from when the node became suspect. That alone would end a tail with a deadline of 10 s before it had asked any other node, so such a tail leaves the silent link after 8 s.

**Test.** `RelayTest`.
