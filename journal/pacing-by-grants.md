# Each node grants the pace of the work that it takes

**Problem.** [Ten pacers](waves-under-load.md) were tuned, and the last spent most of a wave on its floor. Each sender had one pace and obeyed its worst peer, a bad tick cut more than a good one gave back,
and the baseline was frozen before the wave. On separate machines its budget read 8 MiB/s, the floor, on nearly every node for nearly the whole wave. Giants started in name order and were served last, so they decided when a wave ended.
Repairs shared that floor: in `hearthline-faults.json` a hot stream still had only two copies 200 s after a disk was lost, and the next fault stopped it.

The design below did not meet the targets of 45 s and B + 2 ms, and has since been [changed](pacing-by-latency.md).

## The design

| part | what it does |
|---|---|
| `RateController` | One integral controller for each shard, fed only by that shard's own flush times. Its rate goes out in every frame to a peer. Good and bad ticks weigh the same, and the noise seen at rest is added to what is tolerated. |
| `CongestionSignal` | Relearns its baseline when there is no background work, or when two seconds on the floor have not helped. |
| `Pacer` | Admits work that has room in the shard's own budget and in each target's. Starts and bytes have one unit. Long copies get half of the budget, in grants of up to 1 MiB. It runs 16 steps and then lets the loop read its sockets. |
| `DeadlineRate` | Turns `--finish-in` into a floor, from the streams and bytes that are left. Only that wave's work may draw on it. |
| `MoveScheduler`, `JobPoller` | Queue streams by target, pull more by the number that have not begun, and begin with the long streams that were last written to. |
| `Move`, `Importer` | A stream of over 16 MiB goes joint a second after it caught up, and may then hold an append for a second. An import begins only at position 0, or with 8 MiB left. |

Repairs have a floor of their own, of 16 MiB/s for each loop.

## What we measured

`hearthline.json` at scale 0.05 on 7 + 3 machines of four cores, with disks capped at 125 MiB/s and caches dropped. Each row is one run. **The hosts were noisy**: the p99 before the wave was 9 to 51 ms, where it has been 3,
and it changed from minute to minute. Durations can be compared; the p99s hardly can. The brief runs start the wave after 65 s instead of 180, so their giants are smaller.

| design | machines | wave, s | append p99 before; in the wave; after | commit |
|---|---|---|---|---|
| Old, brief | A | 101 | 20; 30; 48 | `d088b4f` |
| Old, brief | B | 106 | 37; 39; 18 | `d088b4f` |
| A gain of 0.025 a tick, tolerating 14 in 1,000; brief | B | 62 | 51; 91; 74 | `f5865b5` |
| The same, tolerating 6 | C | 75 | 31; 55; 55 | |
| A gain of 0.01, tolerating 14; brief | A | 68 | 12; 24; 10 | `7602cc5` |
| The same, tolerating 6 | C | 78 | 16; 23; 40 | |
| Tolerating 6 more than the noise at rest; full | D | 96 | 8.6; 19; 20 | `945ac35` |
| Old, full | D | 111 | 22; 30; 16 | `d088b4f` |
| As kept, with the floor raised again; full | D | 66 | 17; 27; 22 | `534ea63` |


With the higher gain, budgets swung between 8 and 250 MiB/s. A capped disk gives no warning until spills and merges reach the cap, seconds after the copying that caused them. We kept the lower gain and the lower tolerance, since the p99 comes first.

**The likely bottleneck is now the disk.** A new node that imported 990 MB wrote 3,000 MB in two minutes, and stalls of a few hundred milliseconds still send a pace to its floor. We take those for merges at the cap, but have not traced them.
The owner of a hot giant sends three to four times what the other nodes do, and the last 13 s of the 96 were for that one stream.

## Wrong guesses

- **That the floor could be halved, and shared among senders**, once noise no longer held the pace there. On a saturated machine it still does. `hearthline-faults.json` then had not finished its wave when it drained one of the wave's three targets, and then could not end. Builds were running on that machine too.
  The floor is again what it was, and is shared only among more than four senders.
- **That a stream is in sync for an unbroken second.** One that takes large batches never is, and its wave never ended. A review found that, and that one wave's deadline was spent on another's streams.
- **That one tolerance suits every machine.** Under flushes with a long tail, the noise alone used nearly all of it. `RateControllerTest` showed that.

## Not built, by reasoning

*Pausing all nodes together now and then, to relearn the baseline.* Spills and merges go on through a short pause, so the baseline would take in the wave's own cost, which is how an earlier pacer ran away.
