# Ages without a time of day

This replaces the designs of [clocks.md](clocks.md) and [one-wrong-machine.md](one-wrong-machine.md).

**Problem.** An event expired by its stamp, so a stamp had to be right before it was written. Every append waited for pings to up to five peers, and the registry counted the votes of all clocks for each node's report, which is quadratic.
The node's clock had grown from 73 lines to 623 in 25 commits. It still expired events early if most clocks were wrong, or if machines were suspended together: it failed 26 of 40 seeds of `AnyClocksTest`.
It also refused appends after a cold start, and reads after a step of the clocks.

**Choice.** An age need not be right when the event is written. Each replica times its own copy, only ages travel, and expiry is a committed position. [retention.md](../docs/guide/retention.md#time) has the rules.
An age is a sum of disjoint intervals, each the lesser of two independent measurements, so it is too long only if both run fast.
In the simulator, the first form of this took an append's p50 from 3.17 to 2.43 ms at factor 1, and from 2.57 to 1.83 ms at factor 3.

| other option | why not |
|---|---|
| Patch the agreement again | A majority of wrong clocks is indistinguishable from time that has passed. |
| Trust the time of day, as Kafka and KurrentDB do | One step forward deletes events for good. |
| Confirm the time after the commit, and log "all before p existed by t" | It takes the pings off the append, but still needs an agreed t. It was not built. |

**What it costs.** `ExpiryTest` holds each fault to the figure here.

| fault | late by at most |
|---|---|
| None, an outage of the registry, or a paused process | 0.2 s |
| Twelve moves, twenty restarts of other nodes, 50 s of downtime, or a recovery from a directory | 0.5 s |
| A crash five minutes into an outage of the registry | 11 s |
| The whole cluster is down for 60 s | 61 s |

The last row is forced. A cluster that was off for a day looks like one that rebooted with every clock a day fast, which must hide nothing.

A mark takes 19 to 26 bytes of a replica's state. A replica gains one with its first event and one with a move. It gains another whenever an append arrives over 0.1 s later or 0.4 s earlier than its stamp suggests: after a step of a clock, lost time, or a stalled follower.
The limit of 128 is about 3 KB. No measurement says how many a stream collects in a year. If states grow, merging the marks of streams that have no age limit would trade that for a late expiry under a limit that is set later.

## Wrong guesses

- **Eight marks are enough.** The first form ran with the simulator's check of late expiry off. With a bound (`TimeFaults`), 18 seeds of the two tests of wrong clocks were late beyond the unmeasured time by 1 to 3 s.
  Stamps stand still for up to 30 s after a clock steps back, which took a mark every 50 ms, and merging them made events younger. Now such stamps take a mark every 400 ms, freed events lose theirs, and 128 are kept.
- **Each boot needs a new mark.** A reading shows by itself whether it is from after the last report. But an event that is *copied* to a node was born before it was stored there, perhaps in that node's downtime. So only a copy's mark depends on its boot.
- **The list of downtimes may grow.** It travels in every report. It now holds 16, and forgets the shortest by giving that much time back. Merging two would have made all events between them younger by the whole distance.
- **Every frame should carry a timer to the clock.** That took a lock across loops for each frame. Pongs, which come every 150 ms, are enough.
- **A peer's first answer can anchor its timer.** It is anchored at the last confirmed reading, which is up to half a second stale, so each restart of a peer would lose that much. A second round 20 ms after the first removes it.
  That was not enough where only one peer runs: the clock gave up the lag before the second round, 0.45 s for each restart. A peer's first second now gives up nothing.
- **The guard on stale changes can demand a peer's pong.** A node that reached only the registry then refused every HTTP deletion. The registry now passes a peer's timer on, which takes up to 1.5 s.
- **Ten seeds are enough.** With 120, 22 of 480 runs were late by 1 to 4 s beyond the bound, for that reason and two more. An event that was stored just after an outage, before the clock had given that outage up, was late by all of it; `UnconfirmedBirths` now dates it again.
  And the bound itself lacked the up to 10 s that a crash loses while the registry is down.

## On 32 cores, with the other changes

`bin/streamlift bench` ran on a 32-core machine that ran nothing else, the two commits in turn. Times are in ms. `4c841a88` has every other change since the first release too,
so this does not show what ages gain by themselves. That comparison, `95f6715d` against `47e3779c`, was not run on this machine.

| | target | first release, `fc342921` | `4c841a88` |
|---|---|---|---|
| the wave, s | | 43.8, 42.2, 44.3 | 45.0, 39.9, 47.2 |
| streams upgraded a second | 10,000 | 4,563; 4,735; 4,515 | **4,442; 5,015; 4,239** |
| append p50 before the wave | | 5.92, 3.42, 3.25 | 2.86, 2.80, 2.59 |
| p99 before it | | 18.8, 11.1, 10.0 | 6.8, 7.6, 8.4 |
| p99 during it | 8 | 29.7, 22.5, 32.8 | **16.0, 19.8, 16.8** |
| p99.9 during it | 100 | 64.0, 51.5, 69.1 | 33.3, 49.2, 50.7 |
| slowest append during it | 2,000 | 176, 136, 97 | 91, 139, 114 |
| p99 after it (B) | | 8.3, 9.5, 8.8 | 4.3, 7.5, 13.5 |
| p99.9 after it | | 13.5, 19.6, 17.7 | 8.1, 62.7, 75.3 |
| slowest append after it | | 22, 60, 28 | 48, 88, 88 |
| failed operations | 0 | 0, 0, 0 | 0, 0, 0 |
| appends per server CPU-second, after the wave | | 1,574; 1,551; 1,583 | 2,228; 2,084; 2,303 |
| stolen processor time over the whole run, % | | 8.1, 0.4, 0.1 | 2.3, 0.6, 0.1 |
| the load generator's lag p99 in the wave | | 3.6, 3.3, 3.2 | 3.1, 3.1, 2.7 |

Before the wave the servers used 8.7, 8.9 and 8.6 cores, against 12.9, 11.0 and 11.2 in the first release. The wave is no faster.
The p99.9 after it was three to four times the first release's in two runs, while the load generator's lag p99 was about 1 ms. The cause was not looked for.

## Decided against

- **A reading in each journal batch**, for a restart during an outage of the registry. Batches are recycled and an idle node writes none. The identity file is saved instead, every 10 s and only during such an outage.
- **The report inside the heartbeat.** Heartbeats are logged, so it would take a second kind of them for good, and a node with a stalled disk sends none. The report is a request of its own, twice a second, and costs the registry constant time.
- **Starting the clock from the time of day at the upgrade.** It starts from the last time that the registry heard, since the first release stored no expiry position. The time of day would delete events if it is wrong.

## Events that were due during the upgrade

At first the upgrade only demanded that the nodes stop before the registry. Otherwise what had expired in between showed again, which a cluster written by the release itself reproduces (`outlived.tar.xz`).

| option | why not, or why |
|---|---|
| Start the clock from the lesser of the node's and the registry's time of day | Two fast clocks, or one machine that runs both, delete events for good. |
| Start it from the latest stamp or file time on the node's disk | An idle node writes nothing, and still hides events. |
| **Refuse what cannot be decided** | The time of day only bounds the doubt, so a fast clock costs time and no event. |

The registry fixes one time of day by which the old nodes had stopped: their last farewell if all gave one, and otherwise the first boot under the new release. After a stop in the right order, the doubt lasts a second or two.

The release's hold after a recovery kept no events. It refused appends, which might be retries of deleted ones. It was dropped too, and is now continued for every stream that the release recovered,
until 240 s after the last retirement by the time of day or by the registry's clock. Keeping each record's own hold would have spared a few streams, at the price of a field in every record for good.

## Scenarios that failed with the change

Eight scenarios failed on the first form, and none because of time. Taking the pings out had changed what their seeds mean, and each relied on luck to reach its case. Their assertions are as they were. On the first release, the old forms of `BadTargetsTest` and `StatusTest` fail 13 and 7 of 30 seeds; both are kept as they were, since their own seeds pass again.

| scenario | cause | failures in 30 seeds, before and after |
|---|---|---|
| `UnopposedTest`, two cases | Its one attempt at an append met a stale lookup, and was redirected. | 4, 0 |
| `ChangeInDoubtTest` | The same, for its second change. | 6, 0 |
| `LeftCopiesTest`, two cases | Five random flips need not hit both events. | 8 and 13, 0 |
| `BadTargetsTest` | The "slow" disk took 95 to 380 ms, and the limit is 300. | 15; 0 for an added case of 370 to 380 ms |
| `StatusTest` | It sampled one moment, at which queued flushes had made peers miss the node. | 7, unchanged |
| `SalvageTest` | The flip hit the first chunk, so the damaged copy went on in place, and refuses appends while ids that it cannot read are recent. That is the documented rule. | 6, unchanged |
