# `stream recover --all` skipped the streams that wait for a retired disk, and reported success

**Found by.** A tester of the operator's tools suspected it, and its developer showed it.

**How it showed.** Run straight after `node retire --force`, the command printed nothing and exited 0, though a stream could not serve without a recovery. An operator might then have given up the retired node's disk.
`stream recover NAME` said that the stream was not lost.

**Cause.** The command asked some node for its view of the cluster, to learn whom the retired node had yet to vouch for. A node learns that only with its next heartbeat, and not at all while it is cut off from the registry.

**Fix.** The registry's status now says so, and the command uses no view (`ClusterStatus.needsRecovery`).

**Test.** `SalvageTest.streamsThatWaitForARetiredDiskAreFoundBeforeAnyNodeHasHeardOfThat`, among the system tests.

**Cost.** The status has one more field for each node.
