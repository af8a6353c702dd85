# Deletions and the first release's metadata streams disagreed

**Found by** outside tests of upgrades, at 70ac8b2b.

**How it showed.** After `chat$$` was deleted for good, a set of the metadata of `chat` was answered "deleted", though `chat` took appends.
And after fc342921's client deleted `chat` for good, its metadata could still be read from `chat$$` over HTTP.

**Cause.** The "deleted" of the one stream was passed on as the other's. Emptying `chat$$` was a second step of the newer client, which no server took.

**Fix.** A deleted `name$$` counts as absent. Before a node serves a read or a tail of `name$$`, it asks the registry whether `name` has been deleted for good.
Deleting both in one command of the registry was considered. A write there fences no leader, and it would have missed the streams that are deleted already.
The first version answered "no such stream", where 70ac8b2b shows an emptied one. `ReleasedDataTest` caught that.

**Tests.** `MetadataTest.anOldStreamThatWasDeletedForGoodCountsAsAbsent` and `MetadataStreamTest.whatTheFirstReleaseKeptCannotBeReadOnceItsStreamIsDeletedForGood`.

**Cost.** Reading `name$$` needs the registry on every API. What the old client leaves is hidden, and takes its space until `name$$` is deleted too.
