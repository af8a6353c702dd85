# An export by the command line of 0.4.0 stopped a rebuild

- **Found by** an outside test of the operator's tools, by a model. It came with this release's second position in a retention.
- **How it showed.** `registry export` of 0.4.0 succeeded against a finalized cluster. `registry rebuild --export` then refused the file, because a stream had "two different records" of one epoch. Without the export, a rebuild has no tokens, settings or metadata.
- **Cause.** That client is sent only one of a retention's two positions, and the rebuild demanded that records of one epoch be equal.
- **Fix.** If an inventory's record differs from the export's only by its second position, the rebuild takes the inventory's (`RecordMerge.inFull`).
- **What is left.** If only such an export has a stream's latest record, the events that had expired count as truncated, as they did in 0.4.0.
- **Test.** `RebuildCommandsTest.anExportWithOnePositionYieldsToTheSameRecordWithTwo`.
