# An id from the middle of a bulk append was stored again

**How it showed.** After 20 appends of 2,000 events, an append of one event from the middle of the last was stored a second time. The outside review found it, as a promise that a documented limit took back.

**Cause.** To [bound its memory](../recent-ids.md#a-bound-for-the-table), a leader keeps only the first id, the last id and a digest of a large append. That recognises a retry, but no other use of its ids.

**Fix.** The other ids are looked for in the log, where storage already keeps them apart from the payloads (`IdSearch`). `BulkIds` says where to look. Like an LSM tree it divides the log into spans, and keeps the range of each span's ids and a Bloom filter.
A false hit costs a read and never a wrong refusal. Filters are made only while memory is plentiful, and a span without one is read whenever an id lies in its range. So a new leader with less memory still loads the stream.

**Tests.** `EventIdsTest.anIdFromTheMiddleOfABulkAppendIsNotStoredAgain`, `norIsItOnceThereIsNoMemoryForFilters` and `aSearchThatWaitsForTheDiskLetsNoRepeatedIdPast`.

**Cost.** Four bytes for each id of an import, for 240 s, within the old budget. A stream's appends wait while one of them is searched for. A [large](import-freezes-its-stream.md) append is refused if over a million ids without a filter would have to be read, until some expire.
By that arithmetic, a node imports about 9 million random ids in 240 s for each 512 MiB of heap, which is a twelfth of the rate that was measured before. Ids that rise, as those of a counter or UUIDv7 do, lie outside every range and are not slowed.
To leave room for the filters, a stream keeps every id in its table only up to 256 KiB, where it was 2 MiB.

**The first version** let filters take half of the budget, which is where their own stream is refused. `BulkImportTest` showed that, and `filtersLeaveRoomForAnImportOfRisingIdsToGoOn` now does too.

**An earlier attempt that failed.** The leader remembered every id in its table, at 32 bytes each, and refused appends once the stream had used its share. Imports into many streams then had the appends of another stream refused,
and two tests of `EventIdsTest` failed.
