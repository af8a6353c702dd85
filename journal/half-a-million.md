# Half a million appends a second

**Problem.** Three nodes should take 500,000 flushed appends a second for ten minutes, with a p99 within 50 ms. [The work on peaks](writing-less.md) had only run on crowded cores, so we did not know what would stop it on a quiet machine.

**The target is missed, because the machine's one disk sustains 400 to 650 MB/s, and that rate needs 930.** With their data in memory and seven loops each, the nodes served it with a p99 of 12 ms.

## Method

[The rig](variants/peak-rig.py) plays `saturate.json` on three nodes: a million streams, Zipf 1.0 and 200 random bytes. The machine was a 32-core AMD EPYC virtual machine with 128 GiB and one disk, and ran nothing else.
We touched most of its memory first, since a fresh virtual machine gets each page from its host at the first touch. Each node had a heap of 8.4 GiB and the default collector. The code is that of `1bc479fe`, or of a few commits before it in the two rows with a star.
Each row is one run. In all of them every acknowledged event was read back, and every check held. Times are in ms.

| data | loops a node | offered, for | served a second | p50; p99 | failed | appends a CPU-second | lag p99 | stolen, % |
|---|--:|---|--:|---|--:|--:|--:|--:|
| On the disk\* | 4 | 500,000, 51 s | 401,000 | 76; refusals | 20% | 33,000 | 13 | 0.1 |
| On the disk | 4 | 500,000, 60 s | 378,000 | 95; refusals | 24% | 31,800 | 9.0 | 0.0 |
| On the disk | 4 | 500,000, 60 s | 404,000 | 69; refusals | 19% | 31,900 | 21 | 0.0 |
| On the disk, the release `8f5231ee` | 4 | 500,000, 60 s | 204,000 | refusals | 59% | 21,600 | 293 | **23** |
| On the disk | 7 | 325,000, the first 60 s | 318,000 | 9.2; refusals | 2% | 19,200 | 9.3 | **7.9** |
| The same run | 7 | its other 140 s | 291,000 | 40; refusals | 11% | 16,300 | 25 | 2.5 |
| In memory\* | 4 | 500,000, 30 s | 497,000 | 6.2; 209 | 0.5% | 35,700 | 3.1 | 0.0 |
| In memory | 7 | 500,000, 48 s | 500,000 | 2.4; 11.8 | none | 25,600 | 2.4 | 0.2 |

A run in memory flushes nothing, so it meets no target. It only shows what the processors allow. The release's run lost too much to the host to be compared with anything.

## The disk's roofline

We had put such a disk at 1.2 to 2.0 GB/s, from runs of `dd` that took a few seconds. **That was only its burst.** [Three writers](variants/disk-probe.py) that did nothing but write and flush got these MB/s in each 2 s:

```
1447 1492 1274 330 290 292 425 468 439 400 1262 1495 1346 926 210 188 763 451 431 398 410 256
```

So it takes about 9 GB at full speed, then about 400 MB/s, and later another burst. The mean is 680, and 625 in the second half. We suppose that the host buffers the writes, but cannot see it.
The nodes wrote 532 to 669 MB/s in their runs, which is all that the disk had. Their journals made 3,000 to 5,000 flushes a second during a burst, and 100 to 300 between two.

| on one disk of 625 MB/s | bytes for an append, over three nodes | appends a second |
|---|--:|--:|
| As measured, once spills run: 269 in the journal, 328 spilled and 24 merged | 1,860 | 335,000 |
| At the target of 2.7 bytes for a byte | 1,620 | 385,000 |
| Only the event and its header, twice | 1,390 | 450,000 |
| The event once, if the journal were the lasting history | 840 | 740,000 |

No design that sorts its history reaches 500,000 on this disk. A p99 of 50 ms must also hold between the bursts, where 400 MB/s allow 215,000. Ten minutes would not fit either: 85 GB were free, which last for about three.
With a disk for each node, each would need 310 MB/s, and about 420 once history has 100 runs. That was not run.

The earlier finding that [merges fill the disk after 17 or 26 s](journal-at-saturation.md) was probably in part the end of such a burst.

## The processors' roofline

In memory with four loops, an append cost 28 µs over the three nodes: 21.5 in the loops, 3.4 in the journal, the sealer and the spills, and 1.1 in the collector. The target of 45,000 for each CPU-second allows 22, and the roofline is 4.3.
The busiest loop was full throughout, presumably that of the stream with 7% of the load. Seven loops took that queue away, and cost 32 µs in place of 21.5, since a loop with time to spare makes more and smaller turns.
A profile on crowded cores was as flat as [before](cost-of-an-append.md): waiting for memory in the prefetcher had 13% of a loop, the kernel's calls 5%, and no method over 4%. We found no change that was both small and certain, and made none.

**A third limit came after a minute.** Rows and their recent ids share a sixth of the heap, and filled it. In the last 140 s of the long run the nodes evicted 2.5 million replicas and loaded 2.0 million, and the collector's cost rose from 1.9 µs to 4.6. A longer peak over a million streams needs a larger heap.

## Kafka

The flushing Kafka had been run with 48 partitions and the tuning of a partition for each stream, and held 20,000 appends a second. With six partitions and larger batches it holds 225,000, where Streamlift holds 150,000.
[The comparison](../testing/kafka-comparison/README.md#a-million-streams) has the table. Kafka writes an event once and sorts nothing, so by our reckoning it needs less than half as much of the disk. Six was reasoned, and no other number was tried.

## Left as they are

- **3.0 bytes for a byte**, against 2.7. It was 3.1 in the long run, whose disk was overloaded. Keeping no events inside states and shorter journal records would together only just close the gap, at the price of a new format and dearer cold pages.
- **A start on a disk that another writer keeps full.** The journal's last segment, the manifest, the identity and the witnesses' file are each replaced by a new file at a start, because the old one may be torn or only cached. All would need room that is kept allocated, and new rules for a crash.
- **The first search for a time in a history of an earlier release.** Only reading it all shows that its times are sorted. Ending that wait needs a scan of all old histories after an upgrade.
