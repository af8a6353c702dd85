# Gaps in the checks before a forced recovery

**Found by** the model of [the fence](recovery-beside-cut-off-nodes.md) for the first row, reading for the second, and outside tests of the fixes for the rest. Each was a lead until its test showed it.

| how it showed | cause | fix |
|---|---|---|
| A recovery went ahead while three of five members could still serve. The model shows the same for an owner and two witnesses. | The fence looked for one view that all of them shared. But two followers need not deal with each other, so one's news of the other's retirement stops nothing. | Each possible leader is judged with each of its peers. |
| So it did beside a sole member and the node that it was moving to. | The fence knew only the quorum and the witnesses. | It counts the next quorum too. |
| A recovery that loses ids did not wait, five minutes after a retirement, though the old nodes may have served until just then. | The four minutes ran from the retirement. | They begin again when the operator confirms a stop that a stream was waiting for, when a witness returns that had not heard of the retirement, or when a new node takes the address. |
| A copy from after its node's last heartbeat passed for the last disk. In an outage of the registry that is any copy. | Witnesses were asked only at a start. | They are also asked at a retirement, and the command waits up to 3 s for them. |
| A recovery from a member that had rebooted, and that nobody could prove, did not say that events may be given up. | Any running member counted as having its latest disk. | An unproven one does not. |
| A dry run recorded nodes as stopped. | It shared that step with the real run. | It only looks at their ports. |

The first form of the third fix began the wait again at every confirmation. That delayed a recovery long after the loss of a node whose witnesses had fenced it all along, as `RecoveryWaitTest` showed.

**Tests.** Three cases of `RecoveryCommandsTest`, from `aFollowerThatHadHeardOfAnothersRetirementDoesNotFenceTheirLeader` on. `RecoveryWaitTest.theWitnessesOfARetiredNodeShowThatACopyFromAfterItsLastHeartbeatIsOld`. The last two cases of `RecoveryConsentTest`. `BREAK=FOLLOWERS_TELL_EACH_OTHER` in `fence.pml`.

**Cost.** A recovery that loses ids can wait four minutes after `node confirm-stopped`. The third and fourth fixes apply from the third cluster version.

**What is left.** A node tells its witnesses nothing for a replicated stream. So a copy of such a stream from after the last heartbeat still passed for the last disk, [until later](late-copy-passes-for-the-last-disk.md).
