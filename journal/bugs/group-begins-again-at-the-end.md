# A group silently began again at the end, or shared its events with a deleted one

**Found by.** Outside tests of the feed and of other systems' bug reports, by models.

**How it showed.** In five ways, each with no error and no item.

- A TypeScript worker reconnected after the feed was replaced or its group deleted, made a new group, and missed 50 of 50 events.
- A deletion failed halfway with exit code 1, and the next worker began the cleared partitions at the end. It got 29 of 200 events.
- A group was deleted and made again within two seconds. The old worker never ended, and took a third of the new group's events.
- A lease was recovered empty, and the next worker began at the end.
- A lease that an age limit had emptied was taken for one that ends at 0, so the group could neither start nor be deleted.

**Cause.** A group was nothing but its leases. Each partition decided alone whether the group was new, and took "no checkpoint" for that.

**Fix.** A group has a record with an incarnation, which every checkpoint names, and which a worker names when it continues another. [The design's entry](../group-identity.md) has the options.

**Tests.** `FeedGroupLifeTest`, `FeedOverHttpTest.aWorkerThatNamesItsIncarnationIsRefusedByTheNextGroupOfThatName`, the last case of TypeScript's `retries.test.ts`, the model `group.pml`, and the random seeds, which now delete groups.
