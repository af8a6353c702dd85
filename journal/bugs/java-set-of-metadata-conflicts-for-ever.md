# The Java client's conditional set of metadata met a conflict for ever

**Found by** an outside test of the clients in an upgraded cluster. 70ac8b2b does not have the bug.

**How it showed.** Before `cluster finalize`, a wave moved a stream that had metadata. From then on every get and conditional set with other limits met a conflict, with no other writer.

**Cause.** [An earlier fix](conditional-set-puts-an-old-limit-back.md) took any epoch since the last set for a change of limits, and asked for the interim revision. Only gRPC's get shows that.

**Fix.** The Java client's get shows it too, and one method decides for both the get and the set.

**A failed attempt.** The first fix took the check out. That brought back the stale set that deletes events, which is worse than a conflict.

**Tests.** `MetadataTest.theJavaClientMayExpectWhatItsGetGaveAfterAMove` and `norDoesItAfterAGetThatFollowedAMove`.

**Cost.** A get that finds metadata asks the registry three or four times. Until `cluster finalize` its revision may be above 2⁵², and a program that remembers the revision of its last set must get it again after a move.
