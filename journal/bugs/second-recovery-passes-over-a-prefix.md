# A second recovery passed over a copy that was only shorter

**How it showed.** In simulator seed 7017 a stream was recovered from a directory, while a running node had the first 191 of its events. The heir then lost its disk too, before that node had freed its copy.
The second recovery found no copy, began the stream empty on that very node, and so deleted the 191 events.

**Cause.** A record remembered only a fingerprint of the copy that its last recovery chose. Any other copy from before then may hold events whose positions have since gone to others, so it counted as given up,
even if it was a prefix of the chosen one.

**Fix.** The record holds the chosen end itself: the ballot of the last entry, and the position. `Lineage` compares an old copy with it, as Raft matches logs. A copy that ends in the same ballot is good up to the shorter of the two ends.
Of any other, what it had committed in that ballot is good. The last three recoveries are remembered, and a copy must pass each that came after it, so what one gave up cannot return after the next.
A copy that is good to its end may also mend others.

A copy whose commit point is in another ballot may have replaced the very tail that the first recovery kept. So the record also holds the chosen copy's commit point, and such a copy is good as far as both had committed
(see [a commit that came later than its ballot](recovery-trusts-a-late-commit.md)).

**Tests.** The simulator's `SalvageTest.aSecondRecoveryUsesACopyThatWasOnlyShorterThanTheFirstOneChose`, and five cases in `RecoveryPlanTest`.

**Cost.** The record of a recovered stream grows by about 55 bytes for each recovery, in the registry, on nodes and on the wire. Older records and registry logs are read as before, and their recoveries still accept only the chosen copy.
