# A read that failed passed for "there is none"

**How it showed.** One bit was flipped in a table file at the registry's leader, during a paused rebalance. Of 40 streams, 23 were created anew and lost their first event, while the status said "healthy".

**Cause.** A batch of creations read its records with RocksDB's `multiGetAsList`, whose Java binding returns null for a key with any error.

**Options.** The figures are processor time for each absent key, in batches of 64 on three million records, over four rounds on a busy machine.

| read | µs |
|---|---|
| `multiGetAsList` | 1.0 to 1.2 |
| The same, with each null confirmed by `get` | 2.3 to 2.6 |
| `get` alone | 1.7 to 1.8 |

Nearly every key of a creation is absent, so confirming costs more than not batching. `multiGetByteBuffers` gives each key's status, but needs direct buffers and a second read for a value that outgrows its own. It could save 0.7 µs of a creation's 8 to 11, and was not built.

**Fix.** The batched read is deleted. `get` throws, and the member stops.

**The same kind elsewhere.** Every `catch`, test of a file's presence, listing and iterator in `registry`, `storage`, `node`, `server` and `cli` was looked at.

| place | what could happen | now |
|---|---|---|
| Opening a registry snapshot | RocksDB opens one whose files are missing, or whose manifest is cut short, as an earlier state. Only the scrub looked for that, while the member was already serving. | The start is refused. |
| `Files.exists` on a member's note of damage, its vote marks and claims, its open log segment and a snapshot that failed its check | It answers false for any error, so a damaged directory counted as fit, or a flush was skipped. | `Files.notExists`, so the read that follows fails. |
| A store's manifest | It was saved at any size, but only 64 MiB were read, and the store then called itself damaged. | It is read whole. |
| History, states, ids and the journal | Nothing: a failed read is an exception, or an empty result that every caller treats as damage. | |
| The registry mark of a node or a member | An unreadable file was ignored, with a warning. That was first kept, on the wrong guess that every other node has the same evidence. But only the node that acted on the last record may have seen it, and a member without its mark follows an old copy's log. | The start is refused. The mark is stored twice, so a flipped bit costs nothing, and the file is created by a rename, so a crash leaves no empty one. |
| The source of a backup's part | `Files.exists` let another cluster's backup pass for a new directory. | `Files.notExists`. |
| The witness file | An erased later half passed for a torn save. At the upgrade from the first release, a file that could not be read passed for one that had never been written. | Each save writes both halves, and the upgrade leaves such a file for the boot to report. |
| The list of members, the join token and the notes in `/dev/shm` | Nothing. The first two are hints. The loss of the others withholds a proof and never grants one. | |

**Tests.** `ArchitectureTest` forbids the calls that hide errors. `KeyValueStoreTest`, `DamagedSnapshotsTest`, `MemberDirectoryTest`, `MarkFileTest` and `ManifestFilesTest` each damage one thing.
