# The receipt for a set of metadata went while the set could still be retried

**Found by** a review of the faults that the manual of 70ac8b2b admits.

**How it showed.** After 16,384 later sets of one stream, a retry was taken for a new set.

**Cause.** That number was meant to cover four minutes of commands 15 ms apart. Commands that are full follow each other at once.

**Fix.** A receipt also stays until it is four minutes old. Refusing sets meanwhile was rejected, since every change of limits makes a revision, and would have to be refused too.

**Test.** `StreamMetadataTest.aReceiptLastsAsLongAsItsRetriesHoweverManySetsFollow`.

**Cost.** About five bytes for each receipt. The fix applies from the third cluster version.

**What is left.** A set of fc342921 is looked for only among that release's last 1,000. That matters only for a retry that outlasts the restart of the whole cluster.
