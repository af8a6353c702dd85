# A subscription to metadata skipped revisions

**Found by** an outside test of the documented caveats, at 70ac8b2b.

**How it showed.** Of revisions 0 to 3, set in a row, a subscription to `$$s` got 0 and 3, and no error.

**Cause.** The registry kept only the latest revision, and the subscription asked for it once a second.

**Fix.** The registry also keeps the last 256 replaced revisions in a ring, and the subscription asks for the next one by number. Sets of one stream are at least 15 ms apart, so the ring lasts for almost four polls.
At a gap the subscription ends with an error. That error alone would have been truthful, but any two sets within a second would have ended every subscription.
A subscription also ends now when its stream is deleted for good, where it went silent.

**Tests.** `StreamMetadataTest.theLastReplacedRevisionsAreKept`, `MetadataTest.aSubscriptionEndsRatherThanSkipARevisionThatIsNoLongerKept`, and a case in `retention.test.js`.

**Cost.** A set writes one more row, and a stream whose metadata keeps changing takes up to 4 MiB in the registry. `GetMetadata` has a later encoding. The ring is kept from the third cluster version, and until then a gap is an error.
