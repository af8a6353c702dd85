# How copied history reaches the disk

**Problem.** A sync node must hold a copy durably before it says so. In Hearthline's wave about four fifths of the bytes belong to streams of over
32 KiB, and the median stream has two events.

**Options.**

1. **Everything through the journal**, as ordinary pieces of the log, sealed later. One path to durability, and the follower cannot tell catch-up from
   replication. But copied bytes are written twice, and pieces of 128 KiB share flushes with appends: a wave that copied 130 MB/s had the disk
   write 300 to 370 MB/s. This was all there was until `b745640`.
2. **Straight into the store, with the state.** Rejected on paper. The journal's changes are numbered, so a state that was changed without the
   journal and then lost in a crash would look like damage.
3. **Staged** (`Importer`). Chunks go into the store beyond the end of the log. Once they are durable, one small journalled change moves the log past
   them. The leader has nothing new to do, and the registry still witnesses one position.

**Chosen:** 3 for pieces of 16 KiB or more to a node that does not vote, and 1 for the rest, since waiting for the store to flush takes 400 ms .
In 20 s of a wave the journals then took 0.6 GB, appends included, while the store took 1.4 GB. The two paths have **not** been timed against each
other on a quiet machine: the store was replaced in the same hour.

**What went wrong.**

- Anything that could not be staged waited until what was staged was durable, and later pieces waited behind it. That included the empty messages that
  confirm a ballot for a read. So a stream that was being read was copied at one window for each flush of the store, 3 MB/s, and the hot giants finished
  only when the load stopped: at 65 s, in a wave that was otherwise done in 20. I first blamed the pacer's burst size. Such messages are now answered at once.
- Staged chunks that were never adopted came back after a forced recovery: [staged-history-returns](bugs/staged-history-returns.md).
- Each forced flush makes a small run, and merging those wrote 1.6 bytes for each byte copied. Merges now wait while copies arrive.
- To make fewer runs, the wait for the store was raised to 1.2 s (`2644a27`). My trial runs ended before the hot giants did, so I did not see what that cost. Unpaced, `hearthline-brief.json` then took 69 s and copied
  8.2 GB; with 400 ms again, 21 s and 5.7 GB (one run each). The reason is inferred: a leader's window holds half a second of a hot stream, so a sync node that waits longer falls behind again each time that it catches up.
  That makes 400 ms marginal too, on a slow disk. The end of an import should not depend on this timer.
