# The Node.js client saw every revision of metadata as 0

**Found by** an outside test of what the product assumes about other programs, at 70ac8b2b.

**How it showed.** A lone client got the metadata and set it with the `metastreamRevision` that it had been given. From the third set on, each met a conflict.

**Cause.** That client takes the revision from the event's commit position, which 70ac8b2b began to send, always as 0.

**Fix.** The commit position of metadata is its revision.

**Test.** "A get gives the revision and the limits that the next set must name" in `retention.test.js`.

**Cost.** None.
