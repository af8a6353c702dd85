# A member was ready before it could vote

**Found by** an outside test of the Kubernetes procedures.

**How it showed.** A member rejoined after over ten seconds, logged "votes" and passed `/readyz`. The leader was then stopped, and the other two elected nobody until it returned. A link with 150 ms of latency made the window wide enough.

**Cause.** The two old voters commit the new configuration by themselves, and the member took the leader's answer to mean that it had it too. Ratis gives no vote under a new id until a leader has treated it as a voter.
Nothing got the member out of that state without a leader. It would copy the follower's log only with a floor, and for that it needed every voter, since it looked for a proof only in what an earlier process had left.

**Fix.** After the leader's answer the member is "catching up", like any other, until its own log names it and it follows a leader.
If the leader goes first, and a majority counts it as a voter, it stands by, copies the best log and starts again. An id that this process has made up counts as proven, since nothing else can have promised anything under it. The others must still confirm its claim.
That is the rule which `KEPT` has in the model of the registry, for a disk that has lost nothing, so the model is unchanged.

**Tests.** `LateConfigurationTest`, whose two cases both failed without the fix. Its proxy first cut the link at the first frame with the member's address. That came too early, and the member was never added.

**Cost.** A joining member is ready about 0.1 s later.

**What remains.** If the leader dies between the two entries of the change, the follower still needs the old majority, and so that leader. The member is not ready then. During such a wait the members still lengthen their election timeouts, for five minutes.
