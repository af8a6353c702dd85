# A forged checkpoint made a node send another tenant's events

**Found by.** An outside test of the feed, by a model.

**How it showed.** A token that could read only `a/` was sent the events of `bank/1` by its worker over HTTP. It had made some partitions wait for memory, and then rewritten their checkpoints under the holder's own id.

**Cause.** A worker checked a checkpoint when it took the lease, and decoded the lease's last checkpoint again, unchecked, when it had room to begin. The node reads with every right, and nothing else stood between that and the caller.

**Fix.** A lease keeps nothing that its holder has not accepted, and the holder checks every read (`LeaseSummary`). A reader begins from the bytes that were checked. A checkpoint may not name the feed's or the mirror's own streams. The node also checks the caller's right for each item (`SseWorker.hand`).

**Tests.** `FeedGroupLifeTest.aCheckpointThatIsSwappedUnderItsHolderIsChecked`.
