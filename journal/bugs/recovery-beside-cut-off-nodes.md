# A recovery beside nodes that were cut off forked a stream

**Found by** an outside test of the admitted faults, at 70ac8b2b.

**How it showed.** Two of a stream's three nodes were cut off and retired by force, and the stream was recovered from the third. Both sides then acknowledged an event at position 2.

**Cause.** A settled quorum needs no word from the registry. The recovery waited for the surviving members to stop serving, but took retired ones for stopped. Only the manual said to stop them.

**Fix.** The registry refuses while some nodes could serve the stream together, none of which is known to have stopped or to have heard of another's retirement (`UnfencedQuorum`). At factor 1 those are the owner and enough of its witnesses. The command asks before it reads any copy, which works at every cluster version. From the third, the logged command checks it too.

The first version took only a farewell, a successor at the same address, or `node confirm-stopped`. That added a step to every recovery after two crashes, which the released manual does not have. The second had the command give that word itself for a node whose ports refuse connections. A test of the fix then forked a stream behind a firewall that rejects them. The command now gives it only if it can itself listen at the node's address (`EndedProcesses`). A lease would need no such evidence, but would stop settled streams in an outage of the registry.

**Tests.** Three cases in `RecoveryCommandsTest`, and `RecoveryConsentTest` with real processes. The simulator had missed it because it recovers only in a healed cluster.

**Cost.** After a majority has crashed together on other machines, and has not been replaced at the same addresses, the operator must run `node confirm-stopped`.
