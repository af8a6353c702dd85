# A lagging target was sent an event that had been erased

**Found by** reading the change that [keeps pieces of history for all targets](../what-a-move-costs-a-node.md#each-piece-is-read-once) against P11, before it was released.

**How it showed.** In the simulator, a stream moved to a quick node and a slow one. An event was erased after the quick one had been sent it. The slow one was then sent its content too. No reader saw it, since the erasure follows in the log, but erased bytes reached another disk after the erasure had been acknowledged.

**Cause.** A piece is masked when it is read, and a kept piece may be sent many seconds later. Release 0.4.0 kept one piece in the same way.

**Fix.** When a leader's commit point rises while its log has an uncommitted erasure, it drops the kept pieces, and keeps none of those that are being read. They are read again.

**Test.** `HistoryChannelTest.aTargetThatLagsIsNotSentAnEventThatHasBeenErasedSinceItWasRead`.
