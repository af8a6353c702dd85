# What the registry stores, and how fast

**Problem.** 38 million records, 100,000 changes a second, no command longer than about 20 ms, and exact answers to "who has
work?" and "is the wave done?" at every heartbeat.

**Choices, reasoned and not measured against their alternatives.**

- *Counts by shape* answer those questions in time that follows the number of nodes, not of streams.
- *Whole records under each node*, not keys alone. For growing one stream from 1 to 3 that is six writes against four, but a
  node's pass is then one sequential read, where keys alone cost a random read for each stream on every pass.
- *A read-only counting sweep.* Stamping each selected record with its wave would make overlapping waves trivial, but rewrites
  every record before the wave can start. Instead a record carries two small numbers, set only when it changes anyway.
- *Checkpoints in the background.* Ratis takes snapshots on the thread that applies commands, and a checkpoint flushes RocksDB.

**Figures.** An earlier benchmark, since replaced by `bench registry`: 140 pretend nodes, commands of 1,000 changes. Single runs on a
32-core machine that was **very busy** (load average 30 to 120), so CPU times mean more than rates, and maxima mean little.

| run | creations/s | counted/s | plans and promotions/s | one apply |
|---|---|---|---|---|
| state machine, 38 million records, wave of 3 million | 183,000 (5.1 µs each) | 1,550,000 | 73,000 (12.9 µs) | median 5 ms, p99 19 ms, max 714 ms |
| three members in one process, 1 million records, wave of 500,000 | 167,000 | 492,000 | 72,000 | |

The first row's thread also found the work and built the requests, which a real leader leaves to followers and nodes. Its store took 790 MB.
**The 100,000 changes a second were met for creations and missed for waves**, and the longest apply was far over 20 ms; whether
that was RocksDB stalling or the busy machine was not found out.

After those runs, a command's copies were written node by node instead of stream by stream. Side by side, on 1.5 million records, that
took plans and promotions from 12.8 and 13.4 µs to 12.4 and 11.5 µs: less than hoped.

**Failover**, on real processes on the same machine, as the time for the next append that creates a stream: 1.1 to 1.5 s after
`kill -9` of the leader, and 1.1 to 1.9 s after pausing it (three of each; election timeout 500 to 1,000 ms). A killed member voted
again about 6 s after `cluster start` was run. After a pause of 63 s, beyond which Ratis closes itself by default, the
member made up the majority when another was killed.

## With 1,000 nodes

`bench registry` was run on a machine so busy that rates say little; they are in [docs/registry.md](../docs/registry.md#measuring-it). Profiles guided what follows.
**None of it has a fair before and after.**

- **Reads and inserts were four fifths of an apply** (2 million records: 40% `Get`, 38% `Write`), and Ratis under a tenth of the leader. A stream's move cost two reads and six writes.
  Plans now stay out of the tables (`MovingRows`), and a node's plans are read by one scan of its own copies, which leaves a step of a scan and four writes. At 38 million
  records reads and that scan were then a sixth of an apply, the counting of the wave included in the whole. Writing everything behind was rejected on paper: every scan would have to merge it.
- **A long queue held only repeats.** It was bounded by weight, as "a second of work", which on a slow machine is longer than a sender waits. It is now bounded by age too.
- **Each join dealt the slots again**, at 10 to 15 ms. Beyond 32 nodes, those that join together share a deal.
- **Listing jobs took 15% of an apply** at 1,000 nodes, and is now done once a second at that size.
- **Failovers took up to 19 s.** The likely cause, not proven, is a follower whose log ran far ahead of its state. A follower now holds its acknowledgement until it has applied
  all but eight commands. One failover still took 17 s: a member that had just restarted reported itself ready before it had replayed, and the survivor took the wait for a failed election
  and started Ratis again. Readiness now needs the replay, snapshots are due by work as well as by size, and a leader that lasts is left alone.
- **A new member had its snapshot, and was still not in two minutes later.** Members apply equally fast, so presumably it could not gain on a leader at full work. The leader now rests
  while a follower straggles. The next run, a smaller one, took 26 s.

Recovery after a loss of all power had gone from 12-23 s to 23-41 s between two sets of fault runs. That is **still unexplained**. The third member no longer has to be removed, added and sent a snapshot
after such a start, which was part of that time, but the runs were not repeated.
