# Trying to break the faster journal, ids, loop and failover

**Question.** Many changes landed on one day: storage's peak, ids as fingerprints, lent buffers, quicker takeovers, a new pacer, the registry's cache, an audit trail, expiring tokens, default factors and a TypeScript client. Does any of them lose an event or give a wrong answer? Someone who wrote none of them tried, on real processes.

All runs shared 16 cores with a load average of 35 to 180. So they judge answers, and show little about time. Most ran on a merge of their authors' branches, before those had landed.

## Promise 51 was broken by lateness, and not by a loss

[An earlier run](breaking-takeovers-and-the-rebuild.md) showed events of a 5 s limit after 6.5 s. Eight replays of `short_cuts` did not show it again, but one scripted cut does, every time. A replica dates an event by its arrival. TCP holds a frame for up to 1.6 s after a cut of 0.7 s, and if that replica later leads, the event expires that much late.

| cut | a wave then leaves the stream to that replica | seconds beyond an age of 9 |
|---|---|---|
| none | yes | 0.12 |
| 0.7 s, 1.5 s | no | 0.06, 0.08 |
| 0.7 s, three times | yes | 0.82, 0.78, 1.64 |
| 1.5 s, 3 s | yes | 1.64, 3.41 |

The guide counts this as time that cannot be measured, but the old leader had measured it. So the check is unchanged, the fault is a known issue, and the episode `held_up_on_the_way` shows it. A fix would have the leader send the age again after a late acknowledgement.

## What else was found

| finding | outcome |
|---|---|
| The TypeScript client's `heads` gave up after 1.8 s of its 30 s deadline, where `read` waited for 8 s and succeeded. | Fixed. |
| The chat guide asked for the head of a stream that does not exist for each unedited message. So every page needed the registry. | The guide's model was changed. |
| A new `OpenMovesTest` had overwritten the old one, with its repair on starved nodes. | That is back as `StarvedRepairTest`, and passes. |
| Following the pages on a lost registry and on buckets lost nothing, but five messages or passages misled. One told a reader to run `cluster versions` after the registry was lost. A rebuild also said that an expired token works. | Fixed. |
| `backup verify` prints its progress for 41 s before it says that the bucket's server refuses connections. | Open. |

## What held

| trial | result |
|---|---|
| Power cuts that tear sectors, and full disks, with one to three nodes at a peak | Of 66,000 acknowledgements of about 40 KB, none was lost or changed. |
| Retries of appends whose events were truncated, deleted, erased or had expired, up to 80 s later | All 630 got their first answer, also after a wipe, two moves, a kill and a whole restart. |
| 5,000 appends a second and 5% of scattered old retries, with and without fingerprints, side by side | Each acknowledged 231,000, and refused none. |
| Three wipes at a peak | No erased event was left in any file. Each time the command ran out of its 40 or 100 s. In the last, two nodes had ended, and it rightly named the third as not ready. |
| Four waves of 20,000 streams beside 5,179 changes of retention, with a registry member killed every few seconds | Every limit and event was right, and no member stopped. |
| The audit trail through faults | Each of 37 waves was there once, and all 93 erasures were there. |
| An expired token, with the registry down, and after a restart, a rebuild and a restore | It was refused each time. Its tails ended over HTTP, gRPC and the native port. |
| A flood of ids with the quicker takeovers, through eight faults | Of 466,000 acknowledgements, none was lost or stored twice. |
| Fourteen ways for a tail to meet a truncation | It was told in each. |
| Ten slow or stalled tails in the clear, with 6,000 events of up to 9 KB | All arrived whole and in order. |
| A chat backend that was written from the TypeScript manual, behind a balancer, through 11 faults | Its 2,139 posts were stored once, and 24 watchers and a search index agreed with them. So it was with 13,734 posts and 83 truncations, once the client sent batches. |

## Runs that broke a promise

| run | broken | cause |
|---|---|---|
| Seed 3003, power cuts | 12, 34 | HTTP took up to 2.8 s on cold nodes of a second cluster. |
| Seed 3006, takeovers and gateways | 12, 34; 19, 53, 104, 106 | One answer took 2.35 s. The others are one reader that the episode left standing for over four minutes, since its appends crawled. A node cuts such a reader off after one. |
| Seed 3007, storms and waves | 12, 28, 34, 40, 57; 19, 104 | Ten waves outlasted their minute beside three nodes that had just restarted and counted as slow. That run had the new pacer, and the crowd is not proven to be the cause. The breaks of 57 fit the known issue of a node that is cut off. 19 and 104 were the check's mistake, below. |
| Seed 3008, the registry | 34 | Four answers took about 2.4 s. |
| The first two floods at a peak | 31, 40 | The episode was wrong. It offered 100 MB/s without a pause until a disk was full, and then counted a time of faults as calm. It now rests while the cluster settles, and restarts that count at each fault. |
| A flood of ids | 40 | At a load average of 170 a wave waited for a slow node, and 313,000 appends were refused. No answer was wrong. |
| The first trial of the right to operate | 58, 160 | It asked for a field of heads that its branch lacked. The check was not changed, and passed on the merged code. |
| Seed 3010, the feed and an upgrade | none | The feed held. The upgrade could not be played, since the patch that makes a next release no longer applied to the lent buffers. It is mended. |

## The last check

Seed 3100 ran for 15 minutes after the last change to the servers, at a load average of about 120, with `--rate 250 --hot-rate 300`. It dealt 14 chosen episodes of takeovers, storms, power cuts, old disks, tokens and upgrades, and made 192,000 attempts to append on its main cluster. Of the promises that it exercised, 69 held and three broke. No event was lost, changed or stored twice.

- **34 and 101:** three HTTP reads were late or refused in the first seconds of an upgrade's second cluster. The crowd is the likely cause, but that is not proven.
- **57:** running nodes ended 187 gRPC calls, all but one in the two episodes that cut nodes off. Most of those examined are the known issue. But **three subscriptions lost their connection 2.7 s after a cut had healed**, and one of them was being served. The cause is not known, and may lie in the check's driver, which discards a client after an error. One more ended in a rolling upgrade, and was not examined.

The floods, the audit trail, the default factors and the episodes of overload were not in that deck, and no fault run was made. `flood_of_bytes`, `flood_of_ids`, `retries_of_events_that_have_gone`, `audit_through_faults` and `default_factors_through_faults` have each run only on a cluster of their own, and never within `bin/check-promises`.

## Changes to the check

It has seven more promises and seven more episodes. Its power cuts now tear sectors, and its clients use batches, last events, truncations and `PATCH` through any node. Its waves leave the default factors alone. `Flood.java` reported a truncation and a foreign event that were planted in its streams.

One check was corrected. It took the `error` by which a node that is cut off ends a set of tails for a message about an unknown stream. It now accepts only that error, after a refused tail and as the last message. Someone who had not changed it found it as strict.

## The tests that were cut since 8f5231ee

| test | what covers it now |
|---|---|
| `FalseVouchTest` | `ThirdVersionVouchTest` has all twelve cases unchanged. |
| `FrozenStreamIssues`, `RetentionIssues` | They were expected to fail. `ForcedWaitsTest`, `FullAndBehindTest`, `LateChangesTest` and `ExportImportTest` assert what is promised instead. |
| Its case of a lone node beside a slow registry | It had no successor, and now has one in `ForcedWaitsTest`. The first draft failed, since it kept the old case's client that ignores its node's windows, which starves there. A real client's appends take up to 2.6 s. |
| `vouches.pml` | Nothing did, though `ThirdVersionVouches` still runs. It is back, and its 18 runs come out as expected. |
| `mixed.pml`, `MixedElectionTest`, `PacedStreamTest`, and the cases cut from `ResumedTailTest` and `RetentionRolloutTest` | Their code has gone with the old releases. `WholeRestartTest` and `DivergedUpgradeTest` cover the upgrade that replaced it. |
| The simulator's `Rehearsal` | It has moved to the server, with the same test. |
| The scripts of known issues | `MetadataTest`, `CheckedPositionsTest`, `DivergedUpgradeTest` and the registry's `ForcedWaitsTest`. |

## The tests that changed on this day

- `TakeoverTest`, `RegistryWindowTest`, `ClocksTest` and `ReportQueueTest` are stricter. `DemotionTest`, `BadInputTest` and the gateway's test are as strict.
- `WavePaceTest` has both cases of `DeadlineRateTest`, one with a tighter bound. `RateControllerTest` keeps its bounds, but reads them from the node's own rate, since the aim no longer limits what it grants. `RepairFloorTest` follows an earlier deadline.
- `RecentIdsTest` now asserts where to search. Its exact answers have moved to a seeded case of `EventIdsTest`, whose other cases offer four times the ids to fill the same memory. Together they are as strict.
- `DeliveryQueueTest` replaces `DeliverySpacingTest`, for a new mechanism. One assertion has **no direct successor**: that an acknowledgement is never held back with deliveries.
- The feed's model is **a little looser** in one run. `STALE_IS_IGNORED` now leaves out two rules, so its failure no longer shows that this one is needed. Order is not asserted after a false vouch, which the model did not have before.

## Where the guarantees promise less than the list

| promise | what the guarantees take back |
|---|---|
| 1, 24 | A false vouch can lose acknowledged events. |
| 12 | The Java client and gRPC hold an append until the caller's deadline. |
| 28 to 30 | A stream whose restore has not finished takes no append. Without the registry, finding a moved stream takes 1.2 s more. |
| 40 | A damaged sole copy cannot be moved. |
| 50, 51 | Two fast timers expire events early, and an expired event can show again after the upgrade from fc342921. |
| 63 | A stream at factor 1 can come back shorter if only those witnesses which heard its last events are restored or lost. |
| 83 | A tail from a bare position misses events if applications wrote before a restore. A checked position is right only while an event is kept there. |

The list itself has narrowed 99 and 101 to clients and rolling upgrades from 8f5231ee on, and 114 to a stream without its absent members.
