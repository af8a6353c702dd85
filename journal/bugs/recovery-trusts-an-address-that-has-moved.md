# A recovery took a node for stopped because its address had moved

**Found by** an outside test of recoveries for a host name, and by reading for an IP address.

**How it showed.** Two of a stream's three nodes were cut off and retired by force. The name of one was given to its replacement, and `stream recover` was run there. It went ahead with no `node confirm-stopped`, and both sides acknowledged position 2.

**Cause.** [The fence](recovery-beside-cut-off-nodes.md) took an address for a machine. The command counted a node as stopped if it could listen at that node's address. The registry did if a later node had the same IP address and port, though a floating address moves just as a name does.

**Fix.** An address shows nothing, unless it is a loopback address, which cannot move (`NodeInfo.hasLoopbackAddress`). The command and the registry share that rule.

**Rejected.** Excluding only names in the command would have left floating addresses. Dropping loopback addresses too would add a step to every recovery in a local cluster, whose nodes are all on one machine.

**Tests.** `RecoveryCommandsTest.aSuccessorAtAnAddressThatCanMoveShowsNothing`, and `EndedProcessesTest`.

**Cost.** After a majority has crashed together, the operator must run `node confirm-stopped` even if the machines were replaced at the same IP addresses. A command that reaches a loopback cluster through a tunnel still looks at the wrong machine's ports.
