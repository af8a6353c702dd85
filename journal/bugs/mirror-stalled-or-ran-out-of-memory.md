# A first copy stalled beside a dead node, or ran out of memory

**Found by** an outside test of the mirror, by a model.

**How it showed.** With one of three nodes dead, 1,761 of 2,979 healthy streams were still missing after two minutes. With 600 streams of 1.1 MB, the mirror died at every start on a machine with 2 GB.

**Cause.** Only 100 problems were noted, and each further one kept its place among the 512 streams under way. A page was counted only until its read was answered.

**Fix.** The mirror notes 100,000 problems, and retries 200 at a time. A report still names 100, so the copy's progress is not saved past the others. `PageBudget` holds pages of history to 32 MiB until their imports end.

**Test.** `MirrorLagTest.theStreamsOfADeadNodeHoldUpTheCopyOfNoOthersAndAreCopiedByTheNextMirror`, and `PageBudgetTest`.
