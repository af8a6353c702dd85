# Streams that served were listed as waiting

**Found by.** The outside review of `90fe847`.

**What.** A node was cut off from the registry only. Its streams took appends, and `stream list --waiting` said that they waited for it, for which the advice is to start or retire the node.

**Cause.** The list asks the replicas, but did not ask a node that the registry called down.

**Fix.** Such a node is asked too, as long as some node that is up has not lost touch with it. That condition keeps the list quick beside a dead node, and keeps a node with a stalled disk from passing for one that serves.

**Test.** `FailureTest.aStreamWhoseNodeIsCutOffFromTheRegistryAloneIsNotListedAsWaiting`.

**Cost.** A page of the list may take a second longer just after a node has died. The count in `node list` [had the same fault](serving-stream-counted-as-waiting.md).
