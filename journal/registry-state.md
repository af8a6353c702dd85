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

`bench registry` was run on a machine so busy that rates say little: 22,000 changes a second in a wave, and no run reached its end. Profiles guided what follows.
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

## On a machine of its own

With 8 cores to itself the benchmark ran to its end unchanged; the figures are in [docs/performance.md](../docs/performance.md#the-registry). The first four changes below were made
together, so **none has a figure of its own**. Together they took a creation from 24 to 15 µs of a member's CPU. For a wave the runs differ too much to give one number.

- **Compaction was over 40% of a member's CPU.** Each flush spans all names, so compacting by levels rewrote a whole level for every few flushes. RocksDB now merges runs of like
  size. In profiles of 8 s that was between 1% and 19%. Reads pay for it, with up to eight runs to look in, and now and then everything is rewritten at once.
- **Copies under every member of a quorum were mostly never read**, since work goes to the first that is up. Only the first has one now, so a move is two writes instead of four.
  A node reads behind a first that is down by merging its copies with its own (`CopyCursor`).
- **Inserts were two fifths of an apply.** A command's rows are sorted, and RocksDB searches on from the last insert.
- **Asking whether a new stream exists was another two fifths.** A request's creations are read in one call.
- Files are 8 MiB instead of 64, and an old snapshot's are deleted with rests between, for the sake of [journals on the same disk](flushes-beside-a-wave.md). The effect on those was not measured.

Commands that are not full are still 15 ms apart. Halving that would double the flushes, to save a few milliseconds of a move that a node's window already hides. That was reasoned.

**Failover** was 2.9 to 3.4 s with 1,000 nodes. The worst of three, with 6 million records:

| | seconds | what the logs showed |
|---|---|---|
| An election as soon as the leader is silent (`ElectionTimer`). Ratis's own timer takes 0.5 to 2 s | 3.9 | No gain. Also six needless elections while the nodes joined, presumably as Raft's messages waited behind views |
| and a thread of their own for those messages | 4.1 | No needless election. But 3.4 s from standing to leading, when the other survivor had just restarted |
| and no wait for that follower's backlog (chosen) | 1.2 | |

The first guess, that the election was slow, was the smaller part. The larger was our own rule that a follower holds its acknowledgement until it has applied nearly all. It now
holds nothing from a leader that is not ready yet, and otherwise only until it has applied twice as many commands as it was sent.

A restart that is silent for 10 s gets the member suspended, which adds a join. That happened in several runs at full load, and is why the worst restarts are near 25 s.
