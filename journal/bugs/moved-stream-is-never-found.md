# Without the registry, a client never found a stream that had moved

**Found by.** The outside review of `90fe847`.

**What.** Streams had moved from their first node to three new ones. With that node and the registry down, every append to them failed after 30 s.

**Cause.** There were two. The client asked only nodes that it was connected to, and new nodes have no slots, so it had no use for those. And a call that had only been told "I do not know" queued for its retries
with all the calls to the dead node's streams, at 40 a second.

**Fix.** While nobody can say where a stream is, its call asks every usable node in turn, connected or not. It joins the retry ration only after it has asked them all, or one has named a quorum that is down.

**Test.** `MovedStreamTest`.

**Cost.** While the registry is down, each call to a stream that is down or does not exist makes one attempt at every node, and the client connects to them all.
