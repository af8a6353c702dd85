# A tail created a stream that was yet to be restored, and was told "lost"

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** A subscriber resumed from a checked position while the restore had yet to come to its stream. It was told "lost", although its event was in the backup. Its subscription had also created the stream at factor 1, so the restore left the stream out.

**Cause.** A subscription creates a stream that does not exist, and under a restored prefix a new stream has its cut at 0.

**Fix.** A restore of another cluster's backup now marks its prefix while it runs, as that of a salvage did. From cluster version 5 on, a node asks for `CreateForSubscriber` when only subscriptions want the stream, and the registry creates nothing under the mark. The subscription is refused, and its client tries again.

**Tests.** `KilledRestoreTest.noSubscriptionCreatesAStreamUntilTheRestoreHasEnded`.

**Options.** Refusing every creation under the mark needs no new request. But a killed restore would then stop all new streams of a live cluster, and the manual says that applications may create them.

**What remains.** If several machines each restore one part, the first that ends takes the mark away.
