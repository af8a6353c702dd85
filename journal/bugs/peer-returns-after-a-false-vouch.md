# A peer that returned after a false vouch stopped the leader, and nobody was told why

**Found by** a review of the faults that 70ac8b2b admits, and then in the simulator.

**How it showed.** Five events were on two of three members. One of those was put back to a copy from after its last heartbeat, the other stayed down, and the operator vouched. The stream went on without the events.
When the third member returned, its log was committed beyond the leader's end, and the leader's process failed with an index out of bounds. By reading, once the new history is the longer, the member instead keeps its own events under the new ones.

**Cause.** Only witnesses were asked after a vouch, and they hear nothing of replicated streams. A log trusts that every leader has all that is committed.

**Fix.** The registry keeps where a disk ended when a vouch stood in for its peers. A start carries [what its disk has heard](reverted-machine-outwaits-its-peers.md) of each peer. If that goes further, the vouched node stops. If a shared stream may have gone on, the start is refused until that node is retired. A plain `--force` then leaves those streams waiting for a recovery, with both copies.

**A mistake in the first fix.** It only refused the start, always and for good. An outside test showed that sound witnesses were then turned away before they testified, while the old disk served on.

| rejected | why |
|---|---|
| Calling each such stream "lost" | Committed ballots are merged away, so a log that has grown cannot show where it parted from another. And only a retirement makes a stream lost. |
| Only stopping the node that was vouched for, as at factor 1 | The third member has the new history too, under the higher ballot. |
| Stopping a follower whose leader names a later ballot at an earlier position | A log that has skipped a gap does not know its ballot there, so a sound node might stop. |

**Tests.** `FalseVouchTest`.

**Cost.** A list in `Boot`, and two fields in a node's row, from the third cluster version. After a false vouch two nodes can be down until the operator acts, even if no event was lost.

**What remains.** The recovery prefers the new history, so the other must be salvaged first. A retirement that accepts the loss lets the two meet. So did a second vouch, [until later](later-start-hides-a-false-vouch.md). A peer that crashed within five seconds of the copy, or that was only paused or cut off, still rejoins and meets the old fault (`PutBackIssues`).
