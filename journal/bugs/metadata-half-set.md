# A set of gRPC metadata stayed half made

**Found by.** A tester of the clients.

**How it showed.** With the registry paused, a `$maxCount` was raised from 3 to 1000. The call ended "unknown". Afterwards the metadata showed 1000, and the same call met a conflict, but 3 was still in force and deleted 17 of 20 new events.

**Cause.** A set has two steps: it appends to `name$$`, which needs no registry, and then changes the limits, which does. Nothing finishes the second once the call has ended, and the stock client makes up a new id for each call.

**Fix.** A set that would change a limit first makes a change that changes nothing. Without the registry that fails, and the set is refused with nothing stored.

**Test.** `MetadataTest.withoutTheRegistryASetIsRefusedAndStoresNothing`.

**Cost.** Such a set takes one more write to the registry, and one more read. Setters that race each other get through several times more slowly.

**A bug that the fix caused,** which another tester found. A set that met a conflict had given a stream that did not exist a record. Such losers also held up the winner until it ended "unknown". A set now looks at the revision first (`aSetThatMeetsAConflictChangesNoRecord`).

**The second fix.** A fault between the two steps still left it half made. A set is now [one command of the registry](../metadata-in-the-registry.md) (`MetadataStreamTest.wheneverTheLeaderOrTheRegistryDiesASetIsMadeWholeOrNotAtAll`).
