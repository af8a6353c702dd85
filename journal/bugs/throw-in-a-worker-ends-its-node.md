# A throw in a worker of the feed would have ended its node

**Found by.** A reading of the code, by a model.

**How it showed.** A worker runs on its client's I/O thread, and nothing there catches. In an application a throw closed the whole client. A node runs workers for HTTP callers, and halts when a thread dies. A worker goes by checkpoints that its group's token can write.

We looked for content that makes it throw, and found none: 100 seeds of `ForgedProgressTest` gave 3,000 workers checkpoints with extreme and contradictory numbers, while they were paused and asked for their leases. So the fault was shown only with a throw that the test plants.

**Fix.** Every entry into a worker goes through one guard (`GroupWorker.runGuarded`): its ticks, its timers, the client's answers and the application's receipts. A throw ends that worker with the exception, and is logged. The worker saves nothing more, since its progress may be half changed, so its leases expire after ten seconds. The simulator and the mirror still get the exception itself.

**Tests.** `FeedGroupTest.theCollectorWorksInASecuredClusterWhereNoTokenMayWriteAPartition` ends with the planted throw. `ForgedProgressTest` keeps looking for a real one.
