# A new reader was evicted behind stalled connections

**Found by** `SmallHeapTest.Secured.grpcSubscriptionsOfOneStreamThatAreNeverRead`, which failed once in CI on a quiet machine.

**How it showed.** Four connections had 100 subscriptions each, and were never read. A fifth connection of the same token subscribed and read at once, and its call was reset. The test took 16.3 s, where it usually takes 2.

**Cause.** As a rule the 400 share their batches, and there is room for all. When they happen not to, `TailMemory` is full, and those without room wait in one queue of readers that have yet to read anything.
The newcomer joined the end of that queue. About twenty readers leave it every 3 s, as those ahead are found to have stalled, and whoever has waited for 15 s is evicted untried. So the newcomer went with the crowd.
The cause was inferred from the 16.3 s and then reproduced in a unit test. No log of that run names the rule that evicted the call.

**Fix.** Of the untried readers of one connection, only the first to wait joins that queue. The others join a second, and the queues take turns. A reader on a connection of its own thus waits behind at most one reader of each stalled connection.

**Test.** `TailMemoryTest.aNewReaderIsNotEvictedBehindTheStalledConnectionsOfItsOwnCaller`.

**What remains.** If a token opens hundreds of connections that it never reads, its next one looks no different from them, and can still be evicted after 15 s. Other tokens' readers are not.
