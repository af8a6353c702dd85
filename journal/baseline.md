# The baseline

**Commit `c4d59fe`** is the first at which the demo, the process-level tests and `bin/streamlift bench` were all seen to pass. Later commits are
timed against it. (`bench` and `demo` exist a few commits earlier, but their waves crawled at 500 streams a second and no full-size run was seen to end.)

`bin/streamlift bench`, six runs on an otherwise idle 32-core AMD EPYC machine with one disk: 5 nodes and 3 added, 200,000 streams, 20,000 appends/s
of which 4,000 go to one stream. Every check held, and no append failed.

| | 1 | 2 | 3 | 4 | 5 | 6 | median |
|---|---|---|---|---|---|---|---|
| append p99 before the wave, ms | 4.0 | 4.1 | 4.3 | 3.9 | 3.5 | 3.6 | 3.9 |
| during | 44.0 | 52.7 | 29.1 | 34.6 | 26.0 | 28.0 | 31.8 |
| after | 17.3 | 14.1 | 10.4 | 17.5 | 9.6 | 19.7 | 15.7 |
| streams upgraded a second | 5,136 | 10,138 | 5,564 | 9,706 | 6,886 | 9,886 | 8,296 |
| appends per server CPU-second | 1,673 | 1,797 | 1,901 | 1,890 | 2,111 | 1,932 | 1,896 |

**Read these with care.** The wave's rate differs twofold between runs of the same code, and here it happened to alternate, so an alternating
comparison would have shown a gain of 1.8 that does not exist. The cause was not looked for. Appends per CPU-second is low because at this rate
nearly every turn of a loop carries one message and pays for a wake-up, a packet and a flush; it says little about the cost at saturation.

The comparisons below describe the commits that they name, and times are in ms. The current figures are in [performance.md](../docs/performance.md).

## The last code against 0.3.0

`bin/streamlift bench` ran twice each, in turn, on a quiet 32-core machine. There was no time for a third pair, nor for the baseline `c4d59fe`. Every check held, and at most 0.3% was stolen.

| | `124e66b5` | `8f5231ee` |
|---|---|---|
| the wave, s | 115.4, 115.1 | 48.6, 62.6 |
| append p99 before; in it; after | 3.9, 3.4; 4.4, 4.6; 3.6, 3.4 | 4.1, 4.0; 7.5, 6.6; 3.7, 4.0 |
| p99.9 in it; the slowest | 7.4, 8.3; 38, 43 | 16.8, 13.0; 35, 30 |
| appends per server CPU-second | 2,633; 2,651 | 2,792; 2,547 |
| the generator's lag p99 in the wave | 1.1, 1.1 | 1.6, 1.5 |

`bench failover --streams 405000 --rate 150000 --seconds 14` ran twice between those, with 0.1% stolen and no failure. The first append's p99 was 295 and 264 after a kill, 389 and 360 after a pause, and 352 and 381 after a cut.
At `1a843cfc` it had been 406, 330 and 270; 479, 281 and 283; and 684, 328 and 469. Two runs cannot show that such a miss has gone. **The p99 with no fault was 4.4 in the first run and 115 in the second, for no known reason.**

## 759a8ae9 against the first release and the baseline

`bin/streamlift bench` ran on a 32-core machine that ran nothing else, with two commits in turn, the older first. Runs are in order, and every check held.
**The host was busy.** A run with a figure in bold is past our bounds for stolen time or lag, so its latencies settle nothing.

| | `fc342921` | `759a8ae9` |
|---|---|---|
| stolen over the run, % | **16.3**, **14.7**, 2.0 | **18.0**, 2.3, 0.0 |
| the generator's lag p99 in the wave | **9.6**, 3.5, 3.7 | **5.5**, 1.6, 1.4 |
| the wave, s | 63.6, 44.3, 32.4 | 45.4, 72.2, 46.8 |
| streams upgraded a second | 3,144; 4,516; 6,178 | 4,404; 2,769; 4,275 |
| append p50 before the wave | 14.1, 6.9, 3.1 | 6.0, 1.7, 1.4 |
| its p99 | 39.7, 14.5, 9.3 | 26.1, 4.6, 4.5 |
| append p99 in the wave | 95.2, 29.2, 20.1 | 38.9, 7.2, 5.9 |
| its p99.9 | 150, 44, 42 | 75, 13, 58 |
| the slowest | 289, 88, 95 | 126, 35, 97 |
| B, the p99 after it | 24.6, 12.3, 6.9 | 11.5, 3.9, 3.4 |
| delivery p99 in it | 100, 29.6, 21.8 | 44.8, 7.0, 6.0 |
| appends per server CPU-second | 1,684; 1,760; 1,590 | 2,730; 2,895; 2,804 |
| limits missed, of 13 | not reported | 2, 2, 2 |
| failed | 0, 0, 0 | 0, 0, 0 |

| | baseline, `c4d59fe` | `759a8ae9` |
|---|---|---|
| stolen over the run, % | **36.9**, **14.6**, **9.5** | **20.1**, 1.5, 1.1 |
| the generator's lag p99 in the wave | **24.6**, **5.7**, 4.5 | **5.7**, 1.6, 1.5 |
| the wave, s | 89.9, 28.2, 22.9 | 54.2, 51.8, 42.4 |
| streams upgraded a second | 2,225; 7,101; 8,719 | 3,689; 3,858; 4,722 |
| append p50 before the wave | 6.3, 1.2, 1.2 | 6.5, 1.5, 1.3 |
| its p99 | 35.6, 5.2, 4.2 | 39.4, 4.0, 4.1 |
| append p99 in the wave | 422, 52.0, 55.0 | 43.8, 6.5, 5.5 |
| its p99.9 | 819, 89, 106 | 73, 11, 10 |
| the slowest | 1,917; 651; 242 | 140, 39, 27 |
| B, the p99 after it | 166, 20.5, 13.8 | 9.3, 4.1, 3.4 |
| delivery p99 in it | 901, 45.3, 57.3 | 49.9, 6.4, 5.2 |
| appends per server CPU-second | 1,850; 1,824; 1,878 | 2,926; 2,759; 2,859 |
| limits missed, of 13 | not reported | 3, 2, 1 |
| failed | 0, 0, 0 | 0, 0, 0 |

The four undisturbed runs of `759a8ae9` have a p99 of 5.5 to 7.2 in the wave, which is 0.1 to 1.4 over the limit of B + 2. The first release's only undisturbed run has 20.1, and the baseline has none.
**The wave is slower**: 2,769 to 4,722 streams a second, against 6,178 in that run. An append costs two fifths less than in the first release, and a third less than at the baseline.

`bench one-core --depth 0.05 --seconds 18` ran in the same way, on `hearthline.json` with its wave cut to 5% of the streams. No time was stolen, and every check held. The failures that the first release printed were refusals in the warm-up.

| | `fc342921` | `759a8ae9` |
|---|---|---|
| append p99 before the wave | 23.4, 24.6, 27.0 | 11.7, 10.2, 10.4 |
| in it, where the target is 15 | 60, 79, 224 | 59, 45, 30 |
| its p99.9 | 114, 234, 438 | 185, 104, 94 |
| p99 after it | 23.3, 22.1, 26.0 | 11.4, 12.2, 10.6 |
| the busiest node's share of its core in it, where the target is 50% | 76, 80, 86 | 71, 71, 69 |
| the wave, s | 24, 26, 26 | 32, 36, 52 |
| failed | 7,027; 1,268; 1,264 | 0, 0, 0 |

## Against the baseline

`bin/streamlift bench`, the two commits in turn, three runs each, in the order run: 8 nodes, 20,000 appends/s, a wave of 200,000 streams. The baseline's first run had a busier host.

| | baseline, `c4d59fe` | `1dc18a0` |
|---|---|---|
| append p99 during the wave | 33.3, 24.7, 23.7 | 5.6, 5.7, 5.9 |
| p99.9 in it | 67, 70, 53 | 12, 16, 34 |
| slowest append in it | 289, 281, 108 | 45, 71, 62 |
| append p99 before it | 3.7, 3.3, 3.3 | 3.5, 3.4, 3.4 |
| append p99 after it | 9.7, 12.1, 12.5 | 3.2, 3.4, 2.8 |
| streams upgraded a second | 4,983; 5,644; 5,948 | 4,027; 3,067; 3,414 |
| appends per server CPU-second | 1,693; 2,000; 1,985 | 2,495; 2,395; 2,548 |

**The p99 in a wave is a quarter of the baseline's, and the wave is two fifths slower.** The pacer gives way to appends. The p99 is 0.3 to 1.1 ms over the limit of B + 2.

One run of `c79d66c`, on another such machine whose p99 before the wave was only 1.1, moved 14,900 streams/s at a p99 of 4.1 (B 1.4). The baseline was not run beside it, so it shows how much the pace depends on the machine, and no gain.

## What the statuses and the limits cost

`bin/streamlift bench` again, before and after [the statuses](statuses.md) and [the limits](../docs/reference/limits.md) were added, in turn. The host was busy during the first three runs: the first two on the left, and the first on the right.

| | `4a5402f` | `0cc2cb9` |
|---|---|---|
| append p99 during the wave | 19.2, 8.0, 6.0 | 25.9, 5.6, 5.7 |
| append p99 before it | 6.0, 4.3, 3.8 | 9.3, 3.9, 3.7 |
| streams upgraded a second | 3,129; 1,832; 2,522 | 5,544; 2,545; 2,863 |
| appends per server CPU-second | 2,377; 2,494; 2,526 | 2,257; 2,500; 2,472 |

The runs differ more among themselves than the commits do. Appends per CPU-second may have fallen by 1 or 2%.

## What the fixes of correctness cost

`bin/streamlift bench` on a quiet 32-core machine, in turn. Most of the difference is presumably the [witnesses](../docs/design/disk-rollback.md#witnesses-at-factor-1) of streams at factor 1. Times are in ms.

| | `90fe847` | `63a2d17` |
|---|---|---|
| append p50 before the wave, at factor 1 | 1.11, 1.10, 1.06 | 2.34, 2.22, 2.26 |
| its p99 | 3.9, 3.7, 3.4 | 5.8, 5.3, 5.2 |
| append p99 during the wave | 9.2, 7.3, 6.5 | 11.6, 11.6, 11.5 |
| append p50 after it, at factor 3 | 1.42, 1.53, 1.34 | 1.51, 1.59, 1.68 |
| streams upgraded a second | 4,508; 5,488; 4,207 | 3,730; 4,942; 4,662 |
| appends per server CPU-second | 2,431; 2,367; 2,539 | 2,415; 2,207; 2,179 |

The same again with nearly all the fixes, among them the [check of the time](bugs/woken-machine-stamps-early.md) before each append:

| | `90fe847` | `146cc852` |
|---|---|---|
| append p50 before the wave, at factor 1 | 1.02, 1.08, 1.09 | 3.23, 3.02, 3.34 |
| its p99 | 3.5, 3.8, 3.5 | 10.6, 7.4, 11.1 |
| the servers' cores meanwhile | 3.9, 4.0, 3.9 | 10.8, 10.7, 10.8 |
| append p99 during the wave | 9.0, 10.9, 6.8 | 21.4, 19.3, 23.6 |
| append p50 after it, at factor 3 | 1.50, 2.40, 1.42 | 2.35, 2.43, 2.48 |
| streams upgraded a second | 4,112; 4,401; 6,504 | 4,412; 5,773; 5,145 |
| appends per server CPU-second | 2,398; 2,401; 2,323 | 1,609; 1,557; 1,603 |

Each [entry](bugs/README.md) gives its cost, and these are the largest:

- A node takes [about 10 million random ids](bugs/id-from-the-middle-of-a-bulk-append.md) in 240 s with a heap of 600 MiB, and then refuses that import for a while.
- Every append takes [one more round trip between nodes](bugs/woken-machine-stamps-early.md), and in a cluster of over three nodes it asks up to five.
- A gRPC `Append` takes [two more round trips](bugs/cancelled-append-is-stored-in-part.md), and a change of limits [one more election](bugs/tighter-limit-lands-late.md).
- A node keeps [more of its disk free](bugs/rewritten-states-fill-the-disk.md): 198 MiB instead of 87, with 127 MiB of states.
- In a cluster of one node, each read [waits for the registry](bugs/displaced-lone-node-reads.md).
- A recovery that has lost the ids of deleted events [waits](../docs/operations/failures.md#when-something-fails) until four minutes after the loss.

The wire's version went from 4 to 8, the format of a node's directory from 3 to 4, and that of a registry member's from 1 to 5. An older one is refused, and left untouched.
