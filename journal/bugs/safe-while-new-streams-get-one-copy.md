# A node was called safe to wipe while new streams were given one copy on it

**Found by.** The outside review of `90fe847`.

**What.** Every stream was at factor 3, but the default factor was still 1. `node safe-to-restart n3` passed, new streams were created on n3, and wiping it lost them.

**Cause.** The check looked only at the records that existed when it ran.

**Fix.** A node that is not drained is not safe while the default factor is below 3, or while a wave may leave streams with fewer than three replicas on it. `--allow-unreplicated` accepts that, as it does the streams that are there already.

**Tests.** `StatusTest.aNodeIsNotSafeToWipeWhileNewStreamsGetOneCopy` and `aNodeIsNotSafeToWipeWhileAWaveMayLeaveOneCopyOnIt`.

**Cost.** At the default factor of 1, a rolling restart always needs `--allow-unreplicated`. The answer has one more field on the wire.
