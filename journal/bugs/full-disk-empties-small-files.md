# A full disk emptied a member's vote, its identity and a node's list of members

**Found by** two outside tests of real processes on disks that another program kept full, by models.

**What.** An election on a full disk left `raft-meta` empty, and a start on one left `member.properties` empty. Such a member never started again, and since the members' disks fill together, the registry stayed down. A node lost `registry-members` in the same way.

**Cause.** Ratis's `AtomicFileOutputStream` renames its draft when it is closed, even after a write has failed. The project used it too.

**Fix.** `DurableFiles` moved from the backup module to `protocol`, and now writes every small file outside the storage engine. It renames only a draft that is whole and flushed.

| file | before | now |
|---|---|---|
| `raft-meta` | Emptied, and its rename was never flushed. | `VoteFile` takes the place of Ratis's writer. It overwrites one sector in place, so an election costs one flush and needs no free space. A failure stops the member. |
| `raft-meta.conf` | Emptied, and Ratis only logged that. Once the log was purged, the member would have assumed its founders. | Ratis offers no way to replace this writer. `VotersFile` checks each write, repeats it or stops the member, and keeps a copy that a start falls back on. |
| A snapshot's digests | Emptied, but the transfer fails with it, and nothing reads them. | Unchanged. |
| `member.properties`, `unfit.txt` | Emptied. | `DurableFiles`. |
| `registry-members` and its list of relays | Emptied, and never written again. | `DurableFiles`, again each second until it succeeds. |
| A key and its certificate, in `certs` | The old key was deleted first, and the old certificate truncated. | Nothing is replaced until all the files are on the disk. |
| A local cluster's token, a workload's report | Left empty. | `DurableFiles`. |
| The `.mark` files, a tail's checkpoint, the open log segment | Sound, each with code of its own. | `DurableFiles`. |
| A local cluster's other files | Sound, and never flushed. | Unchanged, since a flush would delay the faults that tests cause through them. |
| A node's own files | Sound. | Unchanged, since they go through `Folder`, which the simulator replaces. |

**What 0.4.0 has ruined** starts again by itself, with a warning that says what was lost. An empty vote is read as no vote in the last term of the log. That is no worse than an old copy, which no start rules out anyway. An empty identity is taken from the voters that the directory has stored.

**Rejected.** A hard link to the last sound `raft-meta` would have left the unflushed rename, and two threads writing at once. A flushed rename costs an election two flushes for each vote, which would make slow disks time out more often.

**Cost.** `raft-meta` is padded to 512 bytes, and 0.4.0 reads that. A change of the voters costs two more flushes, and `tail --checkpoint` one more for each batch.

**Tests.** `EmptiedFilesTest`, `MembersFileTest` and `DurableFilesTest`. `FullDiskTest` starts a real member and a real node again and again, and fills the disk at the first write to each kind of file.
