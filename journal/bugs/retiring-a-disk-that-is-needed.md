# A node was retired without force though its disk had the only copy of an event

**Found by.** The outside review of `90fe847`.

**What.** At factor 3, n1 came back on a slightly old disk while n3 was down, and the stream rightly waited for n3. `node retire n3` passed with no `--force`, as did a start with `--replace-lost-disk`. The stream went on
without an acknowledged event, its position got a second winner, and `stream recover` refused n3's intact disk because the stream was "not lost". Likewise, the node with the last copy of a lost stream was retired without a word.

**Cause.** Both commands counted only members that were retired already. A member that had crashed, and so needed the node to vouch for it, counted as a sound copy, and a stream that was lost already was not counted at all.

**Fix.** Every way of retiring a node now asks `SoleCopies`, which counts three kinds of stream: those that would have no majority, those that are lost, and those whose remaining majority includes a member that needs the node's word or went
down without a farewell. If there are any of the last two, only `--force` retires the node, and the refusal gives the numbers. The answer waits for heartbeats that the peers sent after the node fell silent.

After `--force`, the registry records which peers the node had yet to vouch for. Their votes beside it never count again, so those streams are lost, hold still, and can be recovered from the retired disk like any other.
If the disk is gone, `--force --accept-data-loss` lets them go on with what the others hold, which is what `--force` did before.

**Tests.** `RetirementTest`, `NodeRegistrationTest.aNodeThatAnUnprovenPeerNeedsIsRetiredOnlyByForce` and `DisksTest.aDiskThatWasRetiredByForceStillGivesBackWhatOnlyItHolds`. The model does not cover the operator's commands.

**Cost.** The workload runner now retires a wiped node itself where the registry used to do so unasked: on a busy machine its kill and its wipe overlapped, and the new refusal failed `WorkloadTest`. A lost disk beside a crashed peer now needs an operator, even with `--replace-lost-disk`. The registry knows which nodes need a word but not which streams, so plain `--force` makes every stream that the two share at factor 3 lost.
A retirement may wait two seconds for the peers. The view and a node's row in the registry have one more field; older rows still open.

**Later.** Such a stream [now counts as waiting](called-lost-with-a-majority-left.md). It stops while a majority of its nodes remains. If those were cut off from the registry they went on serving it, and a recovery onto another node could have forked it. The registry now refuses
the recovery until so many of them have reported that the rest are no majority (`RetirementTest.suchAStreamIsNotRecoveredWhileAMajorityThatHasNotHeardOfTheLossMayServeIt`).
