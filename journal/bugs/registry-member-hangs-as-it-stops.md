# A registry member hung for 30 s as it stopped

**Found by** the project's own tests, which could not repeat it. An outside review of the libraries, by a model, reproduced it by holding one thread.

**Cause.** Ratis closes its log under the write lock, and there waits for the thread that evicts the log's cache, which may be waiting for that lock (RATIS-2719). The thread takes the lock only once more than three closed segments are cached, so the fourth election armed it.

**Fix.** The state machine ends that thread when Ratis closes it, which always comes before the log. That also covers a close that Ratis begins itself, as for a leader that is removed. The thread is a private field, which `RatisInternals` reads.

**Test.** `ReplicatedRegistryTest.theEvictorOfTheLogsCacheEndsBeforeTheLogIsClosed`.
