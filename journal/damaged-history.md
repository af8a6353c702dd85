# Surviving a flipped bit in history

This was the first answer, on RocksDB. The last section has the present one.

**Problem.** History is nearly all of a disk, so that is where bits will flip. A node should fetch the range again and go on. But RocksDB
stops all writes when a compaction meets a block that fails its checksum, and sealing the range again does not remove that block.

**Options.** Only the last was built; the others were reasoned.

- Retire the node: one bit would cost a copy of the whole disk, and every stream at factor 1.
- Delete the damaged table: loses 64 MiB of other streams, and cannot be done for the newest level.
- Blob files: their garbage collection checks the blobs, and stops in the same way.
- Turn RocksDB's checksum off for chunks, and give each a CRC over its name, positions and events.

**Result.** Single bits flipped at random in a real table of 500 chunks of 1 KB, the worst ratio of keys to payload. Each time everything is
read both ways, what is missing is sealed again, and the table is compacted. `RottenHistoryTest` (at commit `e77389a`) does this; a driver restarted it after each crash.

| Outcome | Of 4,890 flips |
|---|---|
| Mended | 4,850 |
| No effect | 9 |
| Reported as damage, so the node would be replaced | 27 |
| Reported as a failing disk (a key's type became "merge"); since fixed to count as damage | 1 |
| The process crashed inside RocksDB's search of a block | 2 |
| A bit near the table's end: it stayed unreadable after mending, and compaction did not object | 1 |
| A wrong event returned | 0 |

An earlier run found an endless loop, since fixed: `bugs/backward-read-loops-on-damaged-key.md`.

**Wrong guess.** I expected every outcome to be either mended or reported. The three that are neither remained, and
`-Dflips=1500` reaches the first crash. Such a node needs an operator to empty its directory. Damage that wipes whole sectors was not tried; it would
often hit keys, so expect it to cost the node. The real cure is to keep chunks in files of our own, where every byte is checked before it is parsed.

## In our own files

[sealed-store.md](sealed-store.md) replaced RocksDB. The choices about damage, all reasoned:

- **An index entry for every value**, with the value's checksum, instead of checksummed blocks. A bad bit then costs one chunk, not
  its neighbours' too, which at factor 1 are other people's only copies. And the index still says exactly what was lost, which a scrub needs.
- **The index and the manifest twice.** For 1 KB chunks the second copy is 4% more disk. Skipping an unreadable part of an index instead
  would be unsafe: it may hold the cut that keeps a dropped history from returning.
- **A merge copies a damaged value as it is**, old checksum and all, until an intact copy of its range is durable. Leaving it out would
  make it invisible to the next scrub; for a state it would bring an older promise back.
- **Not correcting single bits from the CRC**, though that is possible: it would pass about one garbled 8 KB value in 65,000 as good.

`EveryBitTest` flips each bit of every file of a small store, and reads everything. In every case exactly the value that holds the bit
is reported as damaged, or nothing is if the bit is elsewhere. Two flips in the two copies of one section still cost the node.
