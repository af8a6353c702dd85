# A node with a left copy could not be retired or replaced while a crashed peer waited for it

**Found by.** The simulator, with seeds 1019 and 1158.

**How it showed.** A node with a left copy lost its disk while a peer had yet to compare with it after a crash. Its start with `--replace-lost-disk` was put off for ever, and so was `node retire --force`.

**Cause.** The [count of left copies](retirement-gives-up-a-left-copy.md) waited for a full report from each member of the new quorum. A peer makes that only once it has compared with the very node that was gone.

**Fix.** Such a peer now counts as not sound as soon as it has answered the probe. The left copy then counts as needed, so a plain retirement is refused, and force or `--replace-lost-disk` goes ahead.

**Tests.** `RetirementTest.aPeerThatWaitsToCompareWithTheNodeDoesNotPutOffTheAnswerForEver`, and the seeds.

**Cost.** A retirement in the seconds of such a comparison is refused where it would have waited.
