# Metadata outlives a stream that is deleted for good by another API (open)

**Found by.** A tester of the clients.

**How it shows.** After `DELETE ?for_good=true` the stream answers "deleted", but its gRPC metadata is still served (`metadata-outlives-its-stream`).

**Cause.** Only gRPC's Tombstone knows of `name$$`. No fix was tried. Delete `name$$` as well.

**A second bug, which is fixed.** If `name$$` had itself been deleted for good, every Tombstone ended "unknown", since it took "deleted" for a failure. It now takes it for done. This has no test of its own.
