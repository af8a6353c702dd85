# Evicted gRPC reads kept their pages in memory

**Found by** `KurrentTest`, after large messages were first sent in slices. No release had it.

**How it showed.** 5,000 reads that were never read ran a node with 512 MiB out of memory in four seconds. A histogram showed 290 unsent pages where the budget allowed 55.

**Cause.** After a failed slice the outbox went on to the next in a later task. An evicted call thus kept its page for 32 turns of a busy loop, after its room had been given to others.

The first guess was that subscriptions fetch before they are charged. The histogram was taken before any subscription had begun.

**Fix.** A failed slice drops every unsent message at once.

**Tests.** `OutboxTest`, and `hostile.test.js`. Two of its cases expected readers of one shared event to be cut off, which held only while each was charged for all of it. They now subscribe to different streams, or from different revisions, with the same counts, sizes and assertions.

**Cost.** None.
