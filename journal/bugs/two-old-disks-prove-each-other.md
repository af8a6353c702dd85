# Two old disks of five proved each other, and lost an event

**Found by.** The outside review of `90fe847`.

**What.** At factor 5, a leader and two followers confirmed an append. The leader and one follower came back on disks from just before it, while the third was paused. The position was given out again.

**Cause.** The follower had shunned the third member, and so did not wait for it. It did wait for the leader, but took the leader's word although that was unproven itself.
When the model was given a second old disk, it found the same loss with no shunning: the follower compares with the third member before the entry arrives there, and with the leader after that has forgotten it.

**Fix.** An unproven member's word counts only beside all whom it needs, and whom those need in turn (`Voters`). In a comparison, a peer that has yet to hear from some third member says so for each stream with five nodes,
and agreeing with it then proves nothing (`RejoinResponder`). Such a replica is proven by a round.

**What failed first.** The first fix had a peer say so only about members that the asker had shunned. It passed the reproduction, and the model broke it within seconds.

**Tests.** `ShunnedWitnessTest`, and the model's runs with `ALSO_OLD`, which fail if either half is taken out.

**Cost.** After two or more members of a stream at factor 5 have crashed together, its replicas are proven one stream at a time and not in bulk, so the cluster takes longer to be called healthy. They serve meanwhile.
A member that shuns a dead peer now waits for it all the same if another crashed member does. Lower factors are not affected. The answer to a comparison has one more field.
