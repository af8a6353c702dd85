# One stray stream forbade the feed for ever

Found by an outside test of the operator's tools, by a model.

`tail '$feed/all'` creates that stream. The first `feed enable` is rightly refused while an application has streams under `$feed/`, since no group would hear of them. But it counted those that were deleted for good too, whose records are never removed.

From cluster version 5 it passes over those, unless they lie under the new feed's own prefix. That prefix has the registry's position in it, so a second try gets another.

**Test.** `InternalStreamsTest.aStrayStreamForbidsTheFeedOnlyUntilItIsDeletedForGood`.
