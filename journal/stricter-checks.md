# Closing the gaps that the review found

**Problem.** [The review](fault-runs.md#review-of-the-tests-that-were-replaced-later) named checks that excused too much, and parts that nothing checked.

| gap | now | shown to fail by |
|---|---|---|
| Any call ever made could justify a change of retention | One call must account for it, and be open or have ended unknown in that epoch. A call that was refused, or met a conflict, must have changed nothing. | `KeepingTest` |
| A conditional deletion could take later appends | Nothing is committed at or past its position, whatever its caller was told. | `ChangeInDoubtTest`, on the code before its fix |
| A lifted limit could bring back all since it was first asked for | A count brings back nothing. An age limit may keep only what expired during the call. | `KeepingTest` |
| Any excused loss could forget the ids of deleted events | Only a forced recovery may, and only of events that its copy lacks or gives up. | `StreamHistoryTest` |
| A stream could end inside an append | Checked in every run that is sent, on sampled disks, in recovered copies and in answers. It found [a bug](bugs/recovery-inside-an-append.md). | two planted bugs |
| Salvage was not simulated | 1,190 of 10,000 seeds salvage, and there are three scenarios. | `salvage-acked-before-flush` |
| Decoders without fuzzing | [23 targets](../testing/fuzzing.md). They found [one family of bugs](bugs/states-that-decode-and-do-not-seal.md). | its saved inputs; for HTTP and gRPC, a test that throws behind them |

Seeds 1 to 20,000 passed, in three batches on successive versions of these checks; the last 5,000 on the final one.

**Named scenarios.** Every party crashes at each of the five steps in `CrashAtEachStepTest`, and each of the other systems' bugs had a scenario but one: BookKeeper's recovery read that does not
fence, which is now `FencingTest`. With a voter patched to go on following the old leader, its own assertion fails. No check of a promise fired, so that patch is not among the planted bugs.

**A scenario that was replaced.** As first written, `ChangeInDoubtTest` also demanded appends from a stream whose change was in doubt while the registry was down, and 9 cases failed on that. With the fix those cases
demand reads, and that appends wait; an only node that restarts in doubt serves nothing. That is **less strict**. For a conditional deletion for good nothing else is possible, since an append could be taken by a change that was
made. For the other kinds it is a choice. [retention.md](../docs/guide/retention.md#limits) states it as a limit.

**Jazzer in the build.** It instruments every class in its process, which is why two modules gave each class of tests a process of its own. With its hooks off an ordinary build instruments nothing, and only `bin/fuzz` searches.

**The last search.** All 23 targets ran for 180 s each, twelve at a time on 8 cores, and found nothing more. Most took 0.5 to 18 million inputs. The three that load a registry for each
input took only 19,000 to 39,000, so that search is shallow. All 31 planted bugs were still caught.

## Three checks that were wrong

Each failed a seed in which the system had done right.

| seeds | the mistake | now | tested by |
|---|---|---|---|
| 301155 at `d7ad256` | Any new epoch shut out the changes that had ended unknown, even the stream's creation. But a change to a new stream names that first epoch. | Creation shuts out nothing, and must itself keep everything. Every later epoch does as before. | `KeepingTest` |
| 7922 at `bf9ad5c`, 473752 at `c691bdb` | A subscriber that was rightly told "lost" never subscribed again, and was found lagging once the damage had been truncated. | It subscribes again once its stream is owed to it, and must catch up. Closing it would have been less strict. | `DamageAndRetentionTest` |
| 7505 at `bf9ad5c` | After an unnoticed rollback, the highest possible end fell to the point of loss, though appends had been acknowledged since. What a count had taken seemed skipped. | Until the final read of that round, the bound is the highest end that any answer showed. After a forced recovery it is exact, as before. | `KeepingTest` |

**A scenario that relied on a bug.** `PriorArtTest.cancellingDoesNotWaitForTheCopyThatItCancels` gave 90 s to a copy that needs 160 s at its cap, and passed only because [cancelling lifted the cap](bugs/pause-lifts-the-cap.md).
It now lifts the cap itself, as the random runs' operator does. Its assertions and limits are the same.

**A second forced recovery** (seed 1021551 at `1dc18a0`). The checker took every chosen copy for a prefix of the present history. A disk that was set aside can hold one that an earlier
recovery gave up, and the node then keeps exactly that, as documented. For a stream that has been recovered before, and only then, the loss was made to begin where the two differ.
That excused a real fault. [The system has since been fixed](bugs/salvage-of-an-abandoned-history.md), and the excuse is gone.

## Four checks that were wrong in 100,000 new seeds

Seeds 2,000,001 to 2,100,000 were the first large run with wrong clocks and an operator. Seven failed. [One was a fault of the system](bugs/future-stamp-keeps-deleted-events.md). In the other six it had done what the documents say.

| seeds | the mistake | now |
|---|---|---|
| 2008844 | A leader whose clock was 40 minutes slow stamped an event 0.4 ms after the registry had dropped it from the record, and before it had heard so. The retry was stored twice. P6 needs the clocks to agree, but the check had stopped counting that clock. | A dropped leader's clock counts at the instants when it sends events. Seed 2292380, among 200,000 more, showed that the stream must then not count as having had a single process either. The limit in guarantees.md now names this case. Loading the ids of uncommitted events whatever their stamps would have passed this seed, but not one in which the retry comes a moment later. |
| 2056179, 2065206, 2098552 | With two fast clocks at once, the check remembered only the faster. A stamp that is two minutes ahead holds space back for two minutes more, and one that is hours ahead does not. | Each fast clock has its own period. |
| 2072266 | The cluster was declared at rest although the registry had marked a node down for a cut that had just ended, while the copies were being compared. | Rest requires healthy nodes after the comparison too. The deadline is the same. |
| 2085954 | A stream was created on two nodes just after both had lost their disks. The registry rightly refused the second node's start, and the simulated operator never acted on the refusal. | It runs `node retire --force`, as the refusal says, and only if every stream that this loses was placed on those disks after they had gone. Any other refusal still fails the seed. |

A fifth came in seed 3094480. The operator wiped a disk 4 ms after it had asked to join. The registry gave that directory an id, and later retired it, and the check knew of no harm to that id. It now remembers which directories were wiped.

## Checks that a review made strict again

| check | what had been relaxed | now |
|---|---|---|
| `HalfUpgraded` | With a silent registry, streams that had moved off their slot were not checked at all. | They get one more second for each node that does not hold them, as [java.md](../docs/guide/java.md) says. That held in 24 drills on 5 and 7 nodes with the wave aimed at fixed nodes. They now get that second once, and a tenth of a second for each such node. |
| `Statuses.requireFailover` | It asked a sample of 400 streams. | It asks all, 400 at a time. |
| `SimStream.recover` | Any plan that skipped past its best copy counted as skipping damage. | A damaged copy must reach that far. |
| `SmallHeapTest` | The readers that never read were cut from 100 to 30. | 100. |
| `GrpcServerTest` | An older test's budget was cut to 256 KiB for the sake of a new one. | Each has its own. |
| `Convergence` | It compared the number of a node's notes of left copies with that of its copies of lost or damaged streams, so one could hide a leaked note. | Each note must be of such a stream, and the node must have that copy. |
| The fault run's `Operator` | Any stream that could be held might wait for four minutes after its recovery, whatever the reason. | The registry must give the hold as the reason, and an append must be refused for it. |
| The fault run's `Survey` | It did not judge held streams. | Those that are listed must refuse an append. |

**An open finding.** Asking all 12,000 streams of `StatusTest` at once fails. With an append sent to each member every 250 ms, whatever the answer, 7,625 streams still did not serve 12 s after the failover, and
that number had not moved for 8 s. In the first 8 s, 24,664 elections failed. With one attempt a second, all served within 3 s and no election failed. So the status was true, but callers that do not back off can stall a mass failover.
Both survivors are told to take over in each round, and most of the 96,000 requests a second are refused as overload. A task then waited 0.2 to 0.7 s in a loop's queue, behind up to 41,000 others that were nearly all requests about to be refused.
An election passes through such a queue about eight times, and is given up after 1.2 s. A real node stops reading its clients' sockets at 1 MiB and one read for each connection, and the simulator has no such bound. It has [since been fixed in part](bugs/eager-callers-stall-a-failover.md).

## Checks that the review of the second release made strict again

| check | what had been relaxed | now |
|---|---|---|
| The promises' episodes | They ran `cluster vouch`, and then judged promises 28 and 30 as held. | Needing the vouch is reported as broken, with the words "held only after a vouch". |
| The fault run's `UnmeasuredTime` | Harm to any node excused every stream's late expiry. | The record says which nodes were hindered, and where each stream with an age limit was. A timed run excuses only harm to its own nodes. |
| `LateAbortTest` | Three tests were skipped if their set-up drifted, and two asserted nothing if a read failed. | The set-up is asserted, the damage must have been met, and a read gives exactly the true events or fails. |
| `ChangeInDoubtTest` | A pause of 20 ms stepped around a stale answer. | The pause is gone. |
| `NodeJs.runIsolated` | It skipped the test of the pods without root. | It never skips in continuous integration. |
| `SeedsTest` | No seed had to reach a hand-back or the history channel. | Both are required. |

## A second reading of the tests that changed after 70ac8b2b

Every test, checker and harness that lost or changed a line was read by a model that had written none of them. Changes that only follow a new signature or path are left out.

| looser without need | what had happened | now |
|---|---|---|
| `ExpectedEpochTest` | A new class of that name overwrote it, and so deleted its three tests of compare-and-set. | They are back, unchanged, and pass. The new ones are `UnheardEpochTest`. |
| `RowsTest` | Its gaps went from 25 s to 26 s after it had failed. | Both are played. At 25 s and factor 3, one append of four is not delivered by a row, but must reach the tails within the same 20 ms. |

| looser, with a reason | verdict |
|---|---|
| `ProvenDiskTest` | Two members restart in turn, where they restarted together. [A fix](bugs/two-old-members-prove-each-other.md) makes them wait, against promises 30 and 66. That case is now the known issue `two-members-restart-together-and-wait`. |
| `RejoiningTest` | It asserts the same, but a member is suspended after the product's 10 s instead of 1 s. That avoids a known issue which has its own test. |
| `TimeFaults`, `Keeping` | There are two more excuses for late expiry: a node that knows of no running peer, and the time until a recovery for events that the lost node never reported. Each is bounded by its fault. The first trusts the node's own view. |
| `Vouching` | The simulated operator also vouches if one witness is retired and others have restarted, since the registry now waits there. `Excuses` forgives fewer old disks in return. |
| `evicted-replica-changes.patch` | A scenario replaces its 2,000 seeds, so nothing shows that random runs would find it. |

| as strict, or stricter | why |
|---|---|
| `RollingUpgradeTest`, `SteadyLoad` | It uses the real release, goes back by crashes, and checks reads, tails and a wave too. `--allow-unreplicated` is needed for that wave's streams, and the load's own have three copies. The division into steps kept every assertion, in order. Only the limit of five minutes now applies to each step. |
| `KurrentTest` | The same three scripts run on one cluster, in the same order. |
| `LateAbortTest` | It asserts its set-up, and the exact events. |
| `UnmeasuredTime`, `Simulation`, `RetentionIssues`, `ReleasedDataTest`, the list of promises | They only excuse less, or add cases. The first release keeps all its checks, and the storm with a full disk comes after the others. |
| `MassFailoverIssues`, deleted | It was expected to fail. `ElectionQueueTest` must pass, with the same seed, streams, callers and limit, though the callers have a queue of their own. |
| `Intruders` | The wait begins again only while a node's port refuses connections. The limit of 60 s on serving a revoked token is the same. |
| `EvenCopiesTest` | It goes by the retired id, since the name comes back. Its limits are the same. |
| The simulator's `HandBackTest` | The test of reads has 2 ms of lag and a warm-up, and the same exact count. That of a hung witness counts questions too. |
| `SmallHeapTest`, `hostile.test.js` | Readers of one stream now share its events, so stalled readers of many streams are what must be evicted. A reset of the one prompt reader fails the test, which shows that the evicted one had stalled. |
| `Members`, `BadInputTest`, `ManyMachinesTest`, `RecordTableTest`, `RawCaller`, `Release`, `Hunt` | They choose ports differently, bound a wait, or take more cases. No assertion is lost. |

**Three gaps of the earlier review.**
- The rule `PAST_EPOCHS` now has a scenario in `FencingTest`, and the planted bug `past-joint-ballot-followed`. Only the scenario's own assertion catches it: the loss that the model shows has not been staged in the simulator.
- The system's `HandBackTest` now has a case in which the copy is always old, and both events must be recovered from the true disk.
- It still passes on one hand-back in five attempts. A heartbeat, or a witness that takes over 100 ms, rightly makes the copy old, and a test of real processes can rule out neither. Only the simulator demands a hand-back every time.

**Changes that came later**, read in the same way.

| test | verdict |
|---|---|
| `ReleasedSeedsTest` | Stricter on the whole. It compares every row that either build touched, which from an equal start is all that can differ, for two members and a further seed. It has two new exemptions: the first release's holds, which this build never reads, and the jobs of the member that restarted, until its next tick. The other member's jobs must match. |
| The simulator's `HandBackTest` and `RetentionTest`, the system's `SalvageTest` | As strict. Each follows a new rule, and still asserts the old answer where that is due. |
| `FullMemberTest` | It demands that an append be refused, where it demanded that a read fail, since such reads are now served. `FullAndBehindTest` judges them. |
| The fault run's `Salvage` | As strict. A node's own recovery must keep every known event. |
| `TailSetTest`, `TransportTest`, `TlsTest`, `RenewalTest` | Their constants follow the product's, and their assertions are the same. |
| `SlowQuorumTest` | **It was loosened twice after it had failed**, from all 1,200 appends to all but 10. No promise demands them all while every disk is slow, but only one case needed an allowance. That one now allows 4, and the others none. |
| `CutOffTest`, `BackupTest`, `RandomStream`, `ReturnedDiskTest`, `ImportTest` | As strict, or stricter. |
| `StreamMetadataTest`, `CutOffNodeTest` | As strict. Each waits in its set-up, and asserts the same. |
| `SimStream.recoveryTaken` | A node's own recovery now excuses a loss, but only of a stream that is deleted for good, whose events nobody may read. |

## A second reading of the tests that changed after 1f1a9d5d

| looser without need | what had happened | now |
|---|---|---|
| `stale-metadata-set-before-finalize` | It was deleted as fixed, but still fails: the set deletes 2 of 3 events. [The fix](bugs/conditional-set-puts-an-old-limit-back.md) covers gRPC, and the script uses the Java client. | It came back unchanged. It passed once the Java client's set was fixed too, and `MetadataTest` then took its place. |
| `CloneTest` | A copy at another address no longer boots, so the test that such a boot forks nothing was replaced. One at the same address still boots. | The old test is back beside the new one, with a copy that claims the original's address. It passes. |
| `SimNode.putBackRunning` | It gave the older scenarios two new kinds of evidence, so they no longer showed that heartbeats and positions suffice. | Only the new scenarios get those. All pass. |
| The fixed cases of `FrozenStreamIssues`, `OverloadIssues` and `ExpiryIssues` | Their successors lacked the 30 s for a move round a cut, the wave over links that have just grown long, and the standstill of 11 minutes. | `PeerRelaysTest`, `SlowMoveTest` and `ExpiryDoubtTest` have them, and pass. |

| changed with the behaviour | verdict |
|---|---|
| `FullMemberTest`, `BesideAFullDiskTest` | A full member is now replaced at once, which is demanded. The cases that need it to stay have no spare node, and assert the same. |
| The simulator's `HandBackTest` | Witnesses must keep a retired owner's events until the recovery, and still must drop them afterwards. |
| `ReturnedDiskCheckTest`, `RecoveryCommandsTest`, `UpgradeDoubtsTest`, `MetadataTest` | Each asserts the exact answer of a new rule. |
| `TailMemoryTest` | A fast newcomer may wait for one slow batch. That is looser, and is the recorded cost of [a fix](bugs/far-tail-waits-behind-slow-readers.md). |
| The fault run's `Salvage` | `--on-age show` is what the command did before, and the checker excuses nothing more. But the run does not play the new default. |

| as strict, or stricter | why |
|---|---|
| `Stage.heal` | It was wrong to judge a further round of probes. Every process must still serve in one round, by the same deadline. |
| The system's `HandBackTest` | It demands a hand-back every time, where one in five sufficed. The old case must now end with both events, whichever way it goes. |
| `SlowQuorumTest` | The allowance of 4 is gone. With flushes of 4 s it skips 20 s and then demands all 1,200 appends, where the known issue demanded one. |
| `ReturnedDiskTest` | It takes over the crash before an unmounted volume from `FrozenStreamIssues`, with real processes. |
| `CutOffTest`, `LateCopyRecoveryTest`, `Simulation` | The first only adds cases. The second demands all that its deleted script did. The new storms come after the old ones. |

**Outside scripts.** The adapted tests of a move beside a full member and of a failed backup's alert change only a check of their set-up and a path. That of unreadable sectors tries more sectors, requires its fault to fire, and checks every event. It only prints the count of mended values, which its original required to rise.

**A gap.** No test makes `stream recover` itself wait out a doubt about expiry. `ExpiryDoubtTest` does the waiting for it.

**Changes that came later.** `SlowClusterTest` demands all that the deleted case of `OverloadIssues` did. `FalseVouchTest` and `ShardMemoryTest` follow new rules. `PutBackWithMemoryTest` passes with and without its new cut from the registry.
A new case of `RetiredDiskTest` got a fourth node, to leave two for its drain, and still forbids a recovery onto the drained one.
