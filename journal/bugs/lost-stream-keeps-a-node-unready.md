# A lost stream kept one of its members "catching up"

**Found by.** The simulator's new drill `BrokenCatchUp`, in seeds 1500027 and 1500031.

**How it showed.** A stream at factor 5 had lost three members. One of the two that were left stayed "catching up" until the stream was recovered. After a restart it would not have passed `/readyz`.

**Cause.** The other one had been the last to lead, and its sweeps went on reporting that the members might lag. Nobody can catch up with a stream that has no majority. No earlier drill had left a lost stream with two members.

**Fix.** A sweep reports no lag for a stream that needs a recovery, as it already counted no such replica as unproven.

**Test.** `CatchUpAfterExclusionTest.aLostStreamKeepsNoneOfItsMembersFromBeingReady`.
