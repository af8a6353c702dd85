# Recoveries put streams on a node that had been drained

**Found by** outside tests of the operator's procedures.

**How it showed.** A node was drained, and "safe" to retire. Another then lost a disk with streams that were deleted for good. Those were recovered onto the drained node, nothing moved them off, and its retirement was refused.
`stream recover` likewise left a stream on a drained node that had its best copy, and could give one to a node that awaited testimony, where it had to wait.

**Cause.** Each of three places chose a node by its own rule, and only one of them knew of drains.

**Fix.** Deleted streams go to the first node in the slot table that is up, and a drained node has no slots. The command copies a survivor off a drained node, if another can take all of it. A node that lacks its witnesses is the last choice.

A node's own recovery also logged "is no longer lost" of a stream that still had to wait out its four minutes. It now says that the stream stays lost, and for how long.

**Tests.** `DeletedAndLostTest.itIsNotPutOnANodeThatHasBeenDrained`, `RetiredDiskTest.aStreamWhoseBestCopyIsOnADrainedNodeIsRecoveredOntoAnother` and `HeirsTest`. The log line has none.

**Cost.** Such a survivor is copied through the command.
