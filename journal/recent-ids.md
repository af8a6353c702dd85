# Remembering event ids

**Problem.** A retry within two minutes must be stored once, on whichever node leads by then. A stream at 4,000 appends a second has 600,000 recent ids.

**Options** (reasoned, not measured).

1. Check only appends that the client marks as retries. Wrong: the first attempt can arrive after the retry, say from a paused leader's socket.
2. One Bloom filter for each loop, on followers too. Small, but a hit means reading history, and every follower pays for a failover that is rare.
3. An exact table on the leader only, rebuilt at takeover from the log in memory and from ids that storage keeps apart from payloads.

**Chosen:** 3, at about 24 bytes an id. It is kept in generations, so that forgetting is dropping a reference and no table is ever large enough for
its growth to stall the loop. A stream whose last event is older than the window loads nothing.

**The price.** Taking over a hot stream reads about 10 MB of ids and builds the table on the loop; that has not been timed on its own. And forgetting
goes by the clock, which the simulator punished twice: see [first-simulator-runs](bugs/first-simulator-runs.md) and [restamped-in-place](bugs/restamped-in-place.md).

## A bound for the table

**Problem.** The table had no bound. One client that imported 16-byte events, 5,000 to an append, ran a leader with a 512 MiB heap out of memory. Its successor read all the ids into one array and died too,
and so did every restart. At the 470,000 events a second that this client reaches, 150 s of ids are 1.7 GB. A second leak was found by reading: ids were forgotten only at moments when the stream had no unanswered append, which a hot stream may never have.

**Options** (reasoned; only the last was built).

1. Only refuse at a bound. With a twelfth of that heap for the stream, the import would average under 10,000 events a second.
2. Keep a short fingerprint of each id, and read the log on a hit. An append of 5,000 ids needs at least 3 bytes an id to be spared a read, which is still 200 MB.
3. Leave old ids on disk, in an index. Every new id is then a lookup that misses, which needs a filter in memory: option 2 again.
4. Remember only a digest of each append. An append that mixes old ids with new ones would no longer be noticed, even on a quiet stream.
5. Remember every id while the stream's table is small, and beyond that the first id, the last id and a digest of each append of more than 8 events. Refuse at a bound for the whole node.

**Chosen:** 5. The same client stored 56 million events in 120 s, and no node died. In a second run, on a busy 32-core machine, the ids of 70 million events took 4.7 MB,
and the stream took appends again 7.6 s after its leader was killed, and 4.1 s after all its nodes had restarted. A retry is still matched on all its ids. What was given up was noticing an append that reuses only ids from the middle of a bulk append. That was [a bug](bugs/id-from-the-middle-of-a-bulk-append.md), and option 2 has since been added.
An entry now holds its position, so it takes 32 bytes instead of 24. The ids beside a chunk gained a byte that says where appends end; those in the older form fail to parse, and the chunk is read instead.

The bound is shared by a dynamic threshold, as in a switch's buffer: a stream may grow while it holds less than is free. A fixed share would be too small for one hot stream or too large for ten. It is for the node and not for
each loop, since a hot stream lives on one loop. Loading goes backward a page at a time, and outlives the request that began it: otherwise a load that takes longer than a request may wait would start again with each retry.

## Imported events

A leader left an import's ids out of its table, so the retry of an append whose event had been restored was stored again. It now remembers those whose own times are under 240 s old.
Remembering each small append of an import would have refused a large file that has no times, so an import counts as one bulk append, and the search of the log recognises the retry.
Remembering the last four minutes of an imported history, however old, would also survive a slow clock in the old cluster. It needs a durable note that travels with every copy, and was not built.

## Gathering ids before a handover

**Problem.** On separate machines, the slowest appends of a wave came when a hot stream got a new leader: they waited up to 381 ms before they were written. The new leader was reading a million ids, a page at a time.

| option | why |
|---|---|
| The old leader sends its table | It is 30 MB, and a second way to come by ids. |
| Followers always keep ids | Every follower would pay for a failover that is rare. |
| **The first node of the next quorum loads them once it has caught up** (`EarlyIds`) | Chosen. It needs no message, since a long stream already waits a second between catching up and going joint. At the handover only the ids since are read. |

A scenario shows that the early load is used, and that every retry is known afterwards. Its gain on real machines has not been measured.

## Keeping ids for a failover

"Followers always keep ids" was turned down above because every follower would pay. But only one follower need, and only for a hot stream. That is the first member other than the leader: clients try it after a failure, and it is the one to which a stream is handed back.
`EarlyIds` now begins there too, for a stream of 16 MiB that has had 128 events since its last seal, and adds to its table after every 512 more. It stops while a quarter of the node's memory for ids is in use, and ends after a minute with no step.

Three nodes shared five cores of a busy machine. A stream was given 950,000 ids, and its leader was then killed under 4,000 appends a second. The builds ran in turn, and times are in ms.

| | before | after |
|---|---|---|
| The slowest append | 864; 676; 1,122 | 100; 144; 126 |
| p99 over the nine seconds around the kill | 778; 586; 1,036 | 18; 53; 38 |

A generation's entries are now in pages of 48 KiB, and a hot stream's next generation starts with an index of full size. Before, each doubling copied up to 3 MB and hashed up to 65,000 ids on the loop. That was not timed by itself.

## Fingerprints

**Problem.** An id took 32 bytes by the books, and more in tables that had just doubled. Three nodes that take 500,000 appends a second hold 40 to 60 million ids each, which is more than a heap of 10 GiB allows them. No short run meets that bound. A hot stream also had a generation for every 131,072 ids, and each new id was looked for in all of them.

| option | why |
|---|---|
| A Bloom filter of 4 bytes an id, as for bulk appends | A hit names no position, so each retry would read up to a million ids. |
| 6 bytes, with a fingerprint of 34 bits and a position to within 64 events | A stream of 35,000 appends a second would stop for a read 17 times a second. |
| One table for a stream, with no generations | A lookup would be one miss of the cache and not three. But forgetting would no longer be free, and positions would need 28 bits. |
| **One long, with 40 bits of fingerprint and 23 of position** | Chosen. A stream with a million ids reads in vain for one append in a million. |

Open addressing would have left a fifth to a half of the slots empty, and a large table would be hashed anew on the loop. So the entries lie sorted in pages of up to 1 KiB, which grow by an eighth and split in two. Two ids with one fingerprint share an entry that names the whole generation.

The log now decides every answer, so the digest and the last id of a bulk append were no longer needed. Whatever a table says wrongly costs a read, unless it says "new".

**The price** is a read for each retry whose event has been sealed, and the stream's later appends wait behind it, to keep their order. At first only the last chunk's ids were kept, which serves a run of retries. Scattered ones then took turns at the disk. The reads for up to 16 waiting retries now begin together (`IdPages`). With 5% scattered retries among 5,000 appends a second and the history in the page cache, even the first form served as many appends as exact ids did.

The table alone was given a node's share of `saturate.json` for 240 s: 40 million ids in 333,000 streams. Each form ran once, side by side, with no prefetching.

| | exact ids | fingerprints |
|---|--:|--:|
| Bytes of heap for an id, with each stream's own objects | 44.2 | 12.1 |
| Bytes that the budget counts | 40.7 | 10.5 |
| ns to look an id up and add it, in the first minute; the fourth | 830; 1,426 | 1,310; 2,207 |
| Hits in vain | 0 | 7 |

So it takes 27% of the memory, and a busy stream's id takes about 9 bytes. **We had expected it to be quicker too, and it is half as slow again**, since a directory, a page's count and its entries are misses that follow one another. The loop now fetches an id's place ahead, together with its stream's row.

**Checked by** `RecentIdsTest` and `EventIdsTest`, with fingerprints of 1 to 20 bits, and by the simulator, in which one cluster in five has fingerprints of 4 to 10 bits.
