# A failed mount beside `--replace-lost-disk` makes streams lost (open)

**Found by** an outside test of the admitted faults, at 70ac8b2b.

**How it shows.** A node with that option starts once without its volume. With the true disk back, its streams at factor 1 are "lost" until they are recovered from the directory that is set aside.

**Cause.** The option does not say which disk it gives up, and a retirement is final.

**Designs that were weighed.** None was built.

| design | why not |
|---|---|
| The option names the id that it gives up | The bare option is released and documented, and must go on working. |
| It counts only if the last start was without it | Local clusters always pass it, and a second lost disk would be refused. |
| The retirement is undone | Peers have proven themselves without that id, and the stand-in may have taken streams. See [the first bug of this kind](unmounted-volume-retires-its-node.md). |
| The node recovers its streams by itself from a directory that reaches its farewell | The likeliest fix, since nothing would be given up. But only the command line can drive a recovery today. |

**Test.** `FrozenStreamIssues.aNodeThatMayReplaceItsDiskServesAgainOnceItsVolumeIsMounted`, which is expected to fail.
