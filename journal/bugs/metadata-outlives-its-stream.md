# Metadata outlived a stream that was deleted for good by another API

**Found by.** A tester of the clients.

**How it showed.** After `DELETE ?for_good=true` the stream answered "deleted", but its gRPC metadata was still served.

**Cause.** Only gRPC's Tombstone knew of `name$$`.

**Fix.** The registry [keeps the metadata](../metadata-in-the-registry.md), and drops it in the command that deletes the stream (`StreamMetadataTest`, `retention.test.js`).

**A second bug, which is fixed.** If `name$$` had itself been deleted for good, every Tombstone ended "unknown", since it took "deleted" for a failure. It now takes it for done. This has no test of its own.
