# A retirement took a node's last heartbeat for the time of its death

**Found by.** A tester of the [fix for late heartbeats](late-heartbeat-vouches-for-the-dead.md). The last three cases below were found by its developer, by reading.

**How it showed.** A member was cut off from the registry only, and went on acknowledging events with one peer. Both died. For the five seconds in which that peer still looked up, the member was retired with no `--force`,
or by a start on an empty directory. When the peer returned on an older disk, the events were gone unnoticed. Heartbeats that were steadily some seconds late had the same effect. There were three more cases of the kind:

- A node that still ran was retired by force, and acknowledged events with a peer until one of them heard of it. If that peer then came back on an older disk, the stream went on without them.
- A node that held no streams was retired without force while it was still a witness. An owner could then acknowledge an event that only the retired node had witnessed.
- `stream recover` took a member's fresh heartbeat to show that it had stopped serving a stream that waits for a retired disk, though the answers may not have reached it.

**Cause.** The registry asked whether the peer was heard 2 s after the node was last heard. Neither time says when a process ran, and a peer that has outlived a node so far may still have dealings with it.

**Fix.** Only what a heartbeat echoes counts (`RetirementCheck`, `SoleCopies`).

- A request's first attempt starts a probe, as the restart check does. A peer that looks up counts only once it has reported on that probe.
- Without force, a majority of each of the node's quorums must also have shunned it. That is a fence: the registry has witnessed all their dealings, and they resume none without its knowledge. A node that still answers its peers is refused.
- A node that is asked to leave is taken off every panel of witnesses, and the retirement waits until the owners that depend on it have changed over.
- Force cannot wait for a fence, since the node may run on. The registry notes each peer that has not shunned it, until that peer reports on a second probe, which follows the retirement and a flush.
  If such a peer boots before that, on a disk that may be old, their streams wait for `stream recover`, just as if it had crashed before the retirement.
- A recovery waits until the members that are left have reported a view that shows the loss.

**Attempts that failed.** The two earlier fixes measured [from the request](force-misses-a-peer-that-just-died.md) for a node that runs, and asked for [steady heartbeats](late-heartbeat-vouches-for-the-dead.md). Each closed one timing.
The probe alone would have left the two nodes free to acknowledge an event between the report and the retirement.

**Holes in this fix**, found by a tester who attacked the fixes of retirement and recovery. The probe went only to the nodes that were peers at the first attempt, so a start on an empty disk waited without end for one that had become a peer since.
Every node now gets it (`RetirementTest.aNodeThatBecomesAPeerWhileTheRequestWaitsIsProbedToo`). And a recovery [still made its plan too early](recovery-reads-before-the-members-stop.md).

**Tests.** `HastyRetirementTest`. In `RetirementTest`, `whatThePeersReportedForAnEarlierRequestDoesNotCount` and `norWhileTheirHeartbeatsArriveButTheAnswersDoNot`. The model assumes what the fence now enforces, and does not cover the operator's commands.

**Cost.** Every retirement of a node that holds streams takes about a second more. A start on an empty disk just after a crash waits for about 7 s instead of 3 s, until the old id is down and shunned.
A peer that reboots within a second of a forced retirement costs a recovery, even if its disk is sound. A member's directory now has format 5, since an older log would replay to other results; an older directory gets a clear error and is not changed.
