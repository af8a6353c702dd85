# A plain append showed as metadata and applied no limits

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**What.** An admin appended `{"$maxCount": 1}` to `s$$` over HTTP. A gRPC client then read that as the metadata of `s`, which went on keeping everything.

**Cause.** The gRPC API keeps metadata in the ordinary stream `name$$`, and applies the limits as a second step. Every other API could make the first step alone.

**Fix.** The stream's node refuses an append to a name that ends in `$$` as invalid, unless it carries a flag that only the gRPC API sets (`Validation`). That covers HTTP, the Java client and the command line alike.

**Test.** `MetadataStreamTest`.

**Cost.** The native protocol has one more flag. A stream of an application's own whose name ends in `$$` can be read and deleted, but takes no more appends.
