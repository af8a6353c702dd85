# What a move costs among 38 million records

At full size, with members on four cores each, a wave made 28,000 moves a second, and 45,000 to 50,000 with a deadline. The members were bound by their processors, at about 50 µs a move.

| threads of a member | % of a core |
|---|---|
| Prefetching, nearly all in RocksDB's gets | 52 to 86 |
| Applying, with the sweep, the jobs and the counts | 30 to 63 |
| Compacting | 9 to 47 |
| Lookups, on the leader | 14 to 37 |
| Writing | 16 |
| Queries | 6 to 21 |

**The benchmark had hidden the largest part.** Its nodes planned their streams in name order, so `ReadAhead` scanned each request's rows. A real node takes them in that order, but plans them target by target. One request's rows are then too far apart for a scan, and each was a random read. `PretendMover` now plans as a real node does, so its figures do not compare with earlier ones.

`CopyCache` reads a page of a node's rows at the first miss, and keeps it packed, since the rows between are wanted within seconds. A node earns its scans by its hits, so plans in no order cost little more than before.
The jobs are now posted by time, and not every few commands. A report goes through the census fewer times, and its queue rests nine times as long as the report took, up to 250 ms.

This is `bench registry --nodes 140 --records 10000000 --wave 2500000 --lookups 10000 --no-faults`. It is one pair of runs, side by side on 8 cores each, of which under 0.3% was stolen.

| | before | after |
|---|---|---|
| moves a second | 64,100 | 75,600 |
| a member's µs for a move; those of its applying thread | 32.2; 7.9 | 26.8; 7.4 |
| heartbeat p99, ms | 193 | 179 |
| lookup p99, ms, from its schedule | 2,700 | 4,000 |

The cores were saturated. A pretend node has one lookup out at a time, and 56 ms for each, so it falls behind its schedule once they take longer.

## The leader, and the window

The leader's network thread waited for a core for 60 to 78% of the time. `ThreadPriorities` knew none of a member's threads. Those that carry requests, lookups and Raft's messages now ask for short slices, and prefetching, scans and compactions give up going first.

A loop has one batch of steps with the registry while the next waits, so a step spends up to two round trips in its window. At full size that was 270 ms, at which 256 steps allow 140 loops 66,000 moves a second. So the window was not that run's limit, and would have been the next.
The most now follows the heartbeat's round trip: 480 at 100 ms, and 720 at 200. That allows 84,000. A queue at the registry still narrows the window. Neither change has been measured.

## Not built

- **A plan that carries its row** would need no read. But the member must still know that the row is current, and the log would grow.
- **Lookups on followers** would take a third of a core from the leader. But a saturated follower is up to 48 commands behind, and must catch up before it may say that a stream does not exist. Appends wait for lookups, and would then wait for any paused member too.
- **Writing the counts less often** would save a fifth of the entries, and would tie them to the snapshots.
- A wave with `onto` still reads its notes of dropped replicas on the applying thread.
