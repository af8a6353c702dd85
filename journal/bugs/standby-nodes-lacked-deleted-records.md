# A standby's nodes never stored streams that were deleted for good

**Found by** an outside test of the operator's tools, by a model.

**How it showed.** Streams were deleted for good before the first copy. After a promotion and a later rebuild of the registry, they took appends from position 0.

**Cause.** Nodes store a record when they are first asked for its stream, and nobody asked for these.

**Fix.** The mirror surveys each stream that it creates without events. The promotion surveys the deleted ones too, which mends older standbys.

**Test.** `MirrorTest.theStandbysNodesStoreAStreamThatWasDeletedBeforeTheCopy`.
