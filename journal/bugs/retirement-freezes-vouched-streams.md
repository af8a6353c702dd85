# A forced retirement froze streams that the operator had vouched for

**Found by** an outside test of the admitted faults, at 70ac8b2b.

**How it showed.** After a power cut one of three nodes stayed dead. If `node retire --force` came just after `cluster vouch`, or at any time before it, streams with two whole copies waited for a recovery.

**Cause.** The retirement went by the peers' last reports, which were from before the vouch. And nothing could end the wait that it recorded, because that also fences the old members of a stream that has been recovered elsewhere.

**Fix.** A running peer whose boot is vouched for needs nobody's word, and the retirement waits for its next report. A later vouch ends the wait for the peers that it covers, unless a stream that waited for that disk has been recovered.

**Tests.** Three cases in `RetirementTest`, from `aRetirementJustAfterAVouchWaitsForReportsFromAfterThat` on.

**Cost.** A field in the node's row. The fix applies from the third cluster version.
