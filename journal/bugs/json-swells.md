# JSON took far more memory than its bytes

**Found by.** The outside review of `90fe847`.

**What.** A few HTTP bodies of tiny events ended a small node. So did requests with long keys, sent one at a time.

**Cause.** All 760,000 events of a body were built before the append's size was checked, and metadata was built as a tree. The parser's shared table of names kept up to 6,000 keys of up to 50,000 bytes.

**Fix.** Parsing stops at the limit of an append, and a wave's `onto` is counted. Metadata is checked for size, and then read token by token. The table of names is turned off.

**Tests.** `EventJsonTest.parsingStopsAtTheLimitOfAnAppend` and `keysAreNotKeptBeyondTheirRequest`, `MetadataTest.metadataThatIsTooLargeIsNotParsed`.

**Cost.** JSON is parsed somewhat more slowly without the table. It was not measured.
