# A rebuild would have replayed differently in the next release

Found by `ReleasedSeedsTest`, as soon as 0.4.0 was pinned. No cluster can have met it.

A rebuild gave each node the versions that the *applying member's* build serves. A member of this release that replayed a rebuild of 0.4.0 would so have written other rows than the members that had applied it, and stopped with "this member's state differs".

The rows now go by the cluster's version, which the first command of a rebuilt registry sets to its leader's newest. For 0.4.0 that gives the same bytes as before. No other rule reads the build's versions.

**Test.** `ReleasedSeedsTest.eachCommandOfTheLastReleaseReplaysAsItRanAndIsAnsweredAlike`.
