# A cheaper move in the registry

**Problem.** At full size the registry made 105,000 moves a second at most, with its applying thread at 90% of a core and 1.7 more cores of compactions. The target is 200,000, which leaves that thread 4.5 µs for a move's two changes. It leaves the disk 600 bytes, of which the log takes 74.

## The load

`bench registry` takes minutes to fill, and needs three members' cores. So a throwaway probe filled one state machine with 38 million records on 140 nodes, recorded two waves as commands, and replayed them as a follower does, with its prefetching and its checkpoints.
One wave made 8 million moves of a wave over everything: a twentieth in no order, and then the rest by name, target by target, with nodes at different speeds. The other put 1.25 million onto 20 new nodes, and had the old copies reported and dropped.

The old code replayed the first at 115,000 moves a second, with 7.9 µs on the applying thread, where the real run had 8.6. `bench registry` now also moves a twentieth of its streams first, in no order. It still has no `onto`.

Nothing stood out. A quarter of the thread was waiting for memory in two hash maps, a sixth was counting shapes, and a fifth was preparing the write. With `onto`, a third was reading the notes of left copies from RocksDB.

## The changes

No rule and no format changed. After each wave, the old and the new code had the same digest, and the same checksum over every key and value of every table.

| change | why |
|---|---|
| Plans and recent writes share one map (`HeldRow`), which the prefetching threads clear. | A move takes four operations on the applying thread, two of them in the cache, and no longer eight. |
| Equal rows in a run share one object and one encoding (`SharedRows`), and the counts remember the last two. | Nodes plan 32 streams in a row for one target. |
| The writing thread sorts and encodes, unless it is behind. A batch crosses to RocksDB in one call. | The calls were a fifth of that thread. |
| The notes of left copies are read ahead, on up to four threads. | They were the last reads of a wave on the applying thread. |
| Every run is compressed, and the newer runs may grow to twice the oldest. | Only the oldest run was compressed, so new rows looked four times their size. By calculation all 38 million were rewritten after every 8 million moves. |

These are µs of processor time for a move, with the old and the new code side by side on five cores of a busy machine. Sharing those cores makes the applying thread do some of the writes. **The first three changes have no figures of their own.**

| | everything: old | new | `onto`: old | new |
|---|---|---|---|---|
| applying | 8.1 | 5.4 | 32.6 | 18.7 |
| prefetching | 7.6 | 7.7 | 25.8 | 36.0 |
| writing | 4.4 | 3.5 | 9.4 | 8.1 |
| compacting | 6.8 | 2.3 | 27.0 | 6.6 |
| bytes that RocksDB writes | 231 | 80 | 560 | 159 |

Alone on those cores, the new code replayed the first wave at 161,000 moves a second, with 4.5 µs on the applying thread. All these runs of the new code had the last two rows of the next table, which were undone afterwards.

## What did not pay

| | |
|---|---|
| G1, with huge pages | The applying thread took 5.6 µs against 7.0, but it paused for 65 to 127 ms every second, and appends wait for lookups. |
| Huge pages for RocksDB's memory | No gain was seen. |
| More sorted runs | In a model of RocksDB's choices, ten or twelve rewrote no less than eight at this rate. |
| Looking a request's rows up in one tight loop first, so that the misses overlap | 1 to 3%, which is within the noise. |
| The compiler's usual inlining | A first pair of runs suggested a sixth, and side by side it was 5%. It costs every start half as much compiling again. [The patch](variants/registry-inlining-and-early-lookups.patch) has this and the last. |

## What stands in the way

- **The applying and the writing thread each allow about 220,000 to 260,000 moves a second**, and each waits for the other. Two thirds of a write is RocksDB's skip lists. The two tables cannot be written side by side, since a flush between the halves would make a checkpoint that is no state of the registry.
- A move still costs the state machine 21 µs in all, which is four cores at 200,000, before Raft, the network and the nodes' scans.
- **A move with `onto` costs three times as much.** It has four changes, and the last two each read a record and a note at random.
- Without a deadline, `RegistryWindow` lets 140 loops make about 84,000 moves a second, whatever the registry could do.
