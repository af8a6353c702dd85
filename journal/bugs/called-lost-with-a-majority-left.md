# A stream was called lost though only one of its three nodes was retired

**How it showed.** Node c died, b crashed and came back, and the operator ran `node retire c --force`. The stream answered "lost" (HTTP 410), which tells an application to give it up, though a and b had their disks.

**Who found it.** A comparison of the documents with [what they had promised](promises-that-limits-took-back.md): "lost" means that a majority is retired.

**Cause.** After a crash, b cannot show that its disk is current without c's word, so the stream [must hold still](retiring-a-disk-that-is-needed.md) until a recovery has looked at c's disk.
One predicate said both that a stream holds still and that it is lost.

**Fix.** These are now two, `needsRecovery` and `isLost`. Everything that protects data goes by the first, which is the old rule unchanged. Everything that is said to a client or an operator goes by the second.
A stream in between refuses requests with a retryable error that names `stream recover`, is counted and listed as waiting, and keeps waves and drains from being done. `stream recover` takes it, also with `--all`.

**Tests.** `OperatorTest.aStreamIsNotLostWhileAMajorityOfItsQuorumHasItsDisks`, `RetirementTest.suchAStreamKeepsAWaveFromBeingDoneAndItsOtherDisksFromBeingGivenUp`, and `RetiredDiskTest` with real processes.

**Cost.** A client retries such a stream until its deadline, where it used to be answered at once. A wave that selects it runs until it has been recovered. A recovery is no longer only for streams that are called lost.

**Rejected.** Letting the two go on can lose an acknowledged event. Refusing `--force` would be simpler, but a disk that is too damaged to start could then be neither heard nor recovered from.

**A bug that the fix caused**, found by a tester who attacked it. The documents said to delete a `set-aside-N` once `stream list --lost` was empty, which no longer names these streams. They now say `--lost --waiting`.
