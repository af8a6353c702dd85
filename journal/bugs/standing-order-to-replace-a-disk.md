# A failed mount beside `--replace-lost-disk` left streams lost

**Found by** an outside test of the admitted faults, at 70ac8b2b.

**How it showed.** A node with that option started once without its volume. With the true disk back, its streams at factor 1 were "lost" until an operator recovered them from the directory that was set aside.

**Cause.** The option does not say which disk it gives up, and a retirement is final.

| design | verdict |
|---|---|
| The option names the id that it gives up | The bare option is released and documented, and must go on working. |
| It counts only if the last start was without it | The failing start may be the first with it. Local clusters always pass it, and a second lost disk would be refused. |
| The retirement is undone | Peers have proven themselves without that id, and the stand-in may have taken streams. See [the first bug of this kind](unmounted-volume-retires-its-node.md). |
| The node recovers its streams by itself, where that gives nothing up | Chosen. |

**Fix.** Once it serves, a node asks the registry about the directory that it last set aside (`RecoveryCommands.checkReturned`). That must reach the farewell of a proven node, which a stand-in has retired.
The node then runs the command's own recovery on that id's streams at factor 1 or 2 (`ReturnedDisk`). It accepts no damage and no empty stream, and it asks for no reset of subscribers, since no position changes its event.

**A mistake in the first fix.** The reset was confirmed by a second request. An outside test showed that the stream's node never heard of that, so a tail from a bare position needed the registry. A kill between the two requests would have left the reset unconfirmed. The recovery itself now says that it is whole.

**After a crash** the true disk could at first not be told from a copy that lacks its last flush, since witnesses dropped the events of a node that was retired. They [now keep them](late-copy-passes-for-the-last-disk.md), so that case recovers too.

**What remains.** The operator must order the recovery of a stream at factor 2 whose members both crashed and were both replaced. So it is for streams that were created on the stand-in, whose directory the mount hides.

**Tests.** `ReturnedDiskTest` and `ReturnedDiskCheckTest`. The fault run's `unmounted_volume` now waits for these recoveries, and excuses no loss by them.

**Cost.** One new query, which waits for the third cluster version. The recovery reads the old journal in the node's heap, and needs room for a second copy of the streams. The HTTP port says "starting" until it ends, for at most 10 s.
