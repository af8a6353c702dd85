# What had failed to flush was trusted after a restart

**Found by.** The outside review of `90fe847`.

**How it showed.** One flush of the journal failed, and the node stopped. After its restart it acknowledged the client's retry. Then the power went:
the event was on no disk, and the hole in the journal had the whole directory set aside.

**Cause.** After a failed flush Linux keeps the pages in its cache, marked clean. The next process read the frame from there and flushed the file, which wrote nothing.
The simulated disk kept such pages dirty, so it hid the bug. The store's manifest had the same flaw, and so had the registry's Raft log, which Ratis does not even flush when it starts.

**Fix.** Before anything is replayed, whatever may be only in the cache is written again, to a new file that then replaces the old: the segment with the journal's last frame,
the manifest if its two copies differ, and the open segment of the Raft log. The Raft segment is read until two reads agree, or one wrong read would become permanent. The directories are flushed too. Identity files and tables were sound, since they get their names only after a flush.

| option | why not |
|---|---|
| Write the last frame again in place | It may have been acknowledged, and a power cut during the write would tear it |
| Finish the first spill before serving | A long replay spills on the way, and that manifest would rest on a frame that is not on the disk |

**Tests.** The simulated disk now abandons the sectors of a failed flush, and with that `CrashTest` fails without the fix. So do the two `...WhoseFlushFailed...` tests of `StorageEngineTest`, and `OpenSegmentsTest`.
The simulator's failing disk is now followed, half the time, by a restart on the same cache and then a power cut.

**Cost.** A node's start after a crash writes 8 MiB and needs that much room. Each start of a registry member writes up to 16 MiB. No format changed.
