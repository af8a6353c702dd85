# `streamlift read` exited 0 when a deletion had cut it short

**Found by** an outside test of the connectors, which deleted events while the command printed into a slow pipe.

**Cause.** The command took any empty page for the end. It noticed a deletion only if a later event was left.

**Fix.** It notes what the stream keeps before the first page, and fails if an empty page lies within that.

**Test.** `ManyStreamsTest.theCommandFailsIfADeletionTakesAllThatItHadYetToRead`.

**Cost.** One more request for each run.
