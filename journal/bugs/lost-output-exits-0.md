# A command exited with 0 though its output was lost

**Found by** an outside test of what the project assumes of other software, at 70ac8b2b.

**How it showed.** `token create` into a file on a full disk made a token that nobody saw, and succeeded.

**Cause.** Java's print streams swallow errors, and only three commands asked for them.

**Fix.** The program checks once, before it exits. It exits with 4 and not 1, since a script may repeat an append after 1.

**Tests.** `MainTest.aCommandWhoseOutputIsLostDoesNotSucceed`.

**Cost.** A command whose pipe is closed early, as by `head`, can now exit with 4.
