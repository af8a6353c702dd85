# Expiry was announced as a truncation

**Found by.** Three outside tests, by models: of the clients' record, of the feed and of backups.

**How it showed.** Events expired, and someone raised the limit, wrote gRPC metadata, or restored the stream from a backup. Every tail and group was then told `truncated`, and an archive that obeyed dropped its only copy. If all the events had expired, the stream also counted as deleted, so an append that expected "no stream" succeeded. By reading, a forced recovery, an import and the mirror did the same.

**Cause.** What old limits have taken must stay gone, so a change writes it into the record. The record had one position for that and for truncations.

**Fix.** `Retention.truncatedBelow` is the position that was ordered, and `firstPosition` still says what is gone. Announcements, "the stream exists" and the notes of creations go by the first of these, and everything that reads, frees or copies events by the second. [two-positions.md](../two-positions.md) has the options and the costs.

**Limits.** It needs cluster version 5, and a position that was recorded before counts as ordered. A client of 0.4.0 adds what the old count has taken to the position that it orders, and a node cannot tell that from a truncation.

**Tests.** `ExpiryIsNoTruncationTest`, `StreamExistsTest.aStreamWhoseEventsHaveAllExpiredExistsUntilItIsDeleted`, `MirrorStepsTest.theStandbyTakesForTruncatedOnlyWhatItsSourceDoes`, `SavedStreamTest`, `EarlierClientTest` and `ReleasedClientTest`. In every run of the simulator, `Keeping.requireOrdered` now demands a call for each rise of the ordered position. The tests of backups and mirrors compare both positions of each stream.
