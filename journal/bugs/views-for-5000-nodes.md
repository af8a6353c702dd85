# Sending the view to 5,000 nodes kept them down

`bench registry --nodes 5000` got no further than its first creations, in two runs of two. The leader's log showed a thousand nodes going down and up every few seconds, and connections being closed for lack of memory.

**Cause.** The first creation deals the slots, so all nodes lack a change of 16,384 entries at once. Those answers overfilled the port's memory, and evicted nodes fell silent and were marked down. That changed the view by more than its history keeps, so the next answers held the whole view, of some hundreds of kilobytes each. It never ended.

**Fix.** `ViewRation` sends four million entries a second in large changes. Any other heartbeat that needs one is applied, and answered "unavailable". An answer without the view would have been simpler, but it says that the node's view is current, while a lost answer is something that every node already survives.
A cluster of up to 240 nodes still gets a new slot table at once. The pretend nodes now repeat a heartbeat after half a second, as real ones do, and no longer after 50 ms. The next run [passed](../../docs/performance.md#the-registry). It had both changes, so it does not show which was enough.

**What is left.** Among 5,000 nodes, the last waits about 20 s for a new slot table, and is out of touch with the registry until then.

**Lesson.** A limit that sheds load must not itself make more.
