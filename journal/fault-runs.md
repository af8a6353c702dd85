# Checking the promises from outside

**Problem.** The simulator shares its author's idea of the system, and has no real disks, sockets or registry processes. The fault
runs were written from the documents alone, to catch what it cannot. Results are in `journal/runs/fault-runs.md`.

**Choices**, reasoned and not measured against each other.

- *No search for a linearization.* Events are unique and every answer names positions, so the sequence can be built directly. That is
  what lets five million requests be checked in half a minute, and it names the two answers that contradict each other.
- *Record first, judge later.* A saved record can be checked again when a check changes, without a new run that might be luckier.
- *Excuses from facts in the record.* Keeping factor-1 streams away from harmed disks would have been simpler, but would leave "never
  comes back shorter" untested. The price is that over a third of a long run's streams end as lost.

**Checks that were wrong.** Each was replaced, and nothing else in the runs was eased.

1. *"At the end no stream is moving."* A stream that is lost in mid-move stays so, as `StreamCondition` says. Now every moving stream
   must be a lost one.
2. *SSE readers with no idle timeout.* After the first true power loss, 17 waited for good on connections that nobody had closed. The
   server sends a comment every 15 s, but no document said so. Now one does, and readers of remote nodes resume after 40 s of silence.
   A node that sends comments but no events is still caught, and local runs still have no timeout.
3. *"Any unknown during a single fault is an outage."* The client documents a prompt "unknown" for an append that expects a position
   beyond the end after a broken connection. Only that case is now allowed, and it must still come within 5 s.

**Review of those three**, by someone who wrote none of them.

1. As strict as the promises: each stream's own record is checked too, and only an excused loss may be left in mid-move. The registry
   has since stopped listing lost streams as moving, so the first form of the check is back.
2. As strict as a reader can be: it cannot tell a dead machine from a mute one. With `--connect`, a live node that sent neither events nor
   comments would pass, so that part of P7 rests on the local runs. Resumed tails are still checked for gaps, repeats and catching up.
3. **Too loose, and tightened.** It allowed *any* "unknown", even with no fault, for a position beyond what was known beforehand. Now the
   answer must be that very conflict, name a fresh end short of the position, and come during a fault.

**Faults that missed.** `slightly_old_disk` at first almost never reached the rules it was meant for: the registry recognised the disk,
presumably by the heartbeat that follows a pause. Cutting the node from the registry just before made 4 of 23 pass for good disks, and
letting the cut take hold first, 8 of 13. A node can outlive a full disk for 25 s, so it is now also started on one. The verdict counts
such outcomes, which is how both were noticed.

## Extending it to gRPC, deletions and tokens

- *Behind an option*, since seeds that had failed must be repeated as they were. The additions have a generator of their own.
- *Two bounds for P8, and no model of the stream.* A change in doubt has no moment at which it happened, so the checker keeps what must have gone by
  each time and what may have. An unconditional deletion in doubt makes the second bound useless, so most streams never get one.
- *grpc-java, and a schema written anew* from KurrentDB's field numbers. When connections were garbled, the client library was the first suspect, since it has had
  just such a bug with newer versions of Netty. Its shaded build failed alike, and only a capture of the packets showed that the node was at fault.
  Until then the run took those errors for broken connections, and passed them. Now they fail it.
- *Aiming at a deletion in doubt took three tries*, each run against the code from before its fix. Deletions at a steady rate never met a takeover. A volley sent
  after the registry was out of reach seems never to have got there, and the client's retry at the next leader settled it anyway. Losing the leader in the midst of a volley,
  with callers that give up after 300 ms, caught it twice in 150 s.

**Two checks were replaced when the documents changed**, by their author, after seeds 107 and 108 had failed on them. They were [reviewed later](#review-at-1dc18a0).

1. *"Appends never wait for the registry."* Now they may, if a change that closes the stream was out within a second of the registry's failing. Reads may not.
2. *"Nothing is answered after a deletion for good."* Now a retry may be acknowledged, if an attempt that could have stored it began before that.

The review found the first of these wider than the limit that it stands for, so it was narrowed (`HeldAppends`). It had excused a stream for the whole fault. Now the change must be one that can have closed the stream: its condition had not already
failed, or its count is looser than one that may still have been in force. And the excuse runs only from when the change was asked for until it succeeded, the stream took another append, or the registry was back, which is 5 s after the onset if only its leader was harmed.
Dropping the excuse altogether would need a stream to reopen without the registry, and nobody can then tell whether the change was made. The short extended run in `bin/test` also kills the registry's leader again, instead of only pausing it.

## Review of the tests that were replaced later

By someone who wrote none of them, of every fault test that changed between 2563099 and 2212b94. The fault runs' own checks, limits and episodes did not change.

| what changed | verdict |
|---|---|
| `DisksTest`: a shrink onto a damaged copy used to say "lost" | Stricter. The history must now come through whole, and the old demand stays for an only copy. |
| `ColdStartTest`, by `RejoinSurveyTest` and `RejoiningTest` | As strict. The rule changed, each old case has its counterpart, and the tests of old and blank disks in `RegistryServerTest` are untouched. |
| `RottenHistoryTest`, by `EveryBitTest` and `UpkeepTest` | Stricter in the main: every bit and the exact loss, where 25 flips had to be mostly mendable. But it reads only forward and in memory. Backward reads of damage rest on `HistoryTest`. |
| `SealedFormatsFuzzTest`, by `TableFuzzTest` | **Less strict.** Indexes and lists of tables are fuzzed, but the decoders of a chunk, of its ids and of the rest of the manifest no longer meet bad bytes with a good checksum. |
| `HistoryTest` mends with 100 seeds in two layouts, where it had 300 in one | **A smaller workload.** It passed with 300 in both, and has 300 again. |
| The simulated store was made larger after `BadTargetsTest` timed out | Acceptable, though it was changed for a test's sake. The test is the same, the sizes are still below a real node's, and it passed with a real node's too. |
| Aimed bit flips hit only what is on disk | Right: there is nothing else for a disk to damage. |
| A guessed bound on runs in the new `UpkeepTest` was loosened | Acceptable. It is no promise, and 200 spills must still leave fewer than 15 runs. |
| `RetentionTest`: a slow registry was cut from 1 s to 200 ms when a race failed | That was wrong. The second is back, and the system was fixed. |
| P8: a lifted limit may keep what the old one took meanwhile | **Too loose.** It counts from the first time that those limits were ever asked for, so a second lifting could bring back much more. |
| P8: a forced recovery may forget the ids of deleted events | **Too loose.** It also applies if the chosen copy holds those events, and after an excused rollback. |
| P8: a recovered copy may be empty if all was deleted | Right. It excuses only what the record has deleted, and each change of the record is checked. |
| `returning-member-keeps-log` has a new scenario | As strict. The old one is still run with the other tests. |

A copy of the checker with the two loose allowances closed, which also looked for an answer that ends a stream inside an append, found nothing more in seeds 1 to 100,000. It was not kept. Those gaps, and the one in fuzzing, [were closed later](stricter-checks.md).

**Two checks of P8 were wrong**, and failed six of those seeds. Both concern a read that overlaps a deletion, after the only copy was rolled back as the limits allow.
In five (12345, 32619, 65255, 77223, 87812) an empty page was held to the end from before the loss. In 86377 an event that only a count had hidden showed again, which the check meant to excuse, but it went by the
record at the read's end. Each was traced, and each correction changes nothing unless a loss has been excused. The reviewer proposed both, and the system's author checked and made them.

Before that, the review's seeds had found a real fault (4480): appends that were written but not committed when a count was loosened hid events that then came back. Such a change now waits for them.

## Review of the scenarios that changed with unopposed ballots

By someone who wrote neither the change nor those scenarios, and who compared the code with the [model](../testing/spec/README.md) too. No rule differed.

| what changed | verdict |
|---|---|
| `FiveStepsTest` grows a long stream, since a short one is no longer synced | As strict. The assertions are the same, and the short stream has a test of its own. |
| `Move` counts a joint mark as the first sign of the joint step | Needed, since a lone owner asks for no votes. But it comes after the owner's promise is flushed, so a crash during that flush was no longer aimed at. Now it is, by the owner's counter. |
| `CrashAtEachStepTest` has a short and a long origin at factor 1 | Every old case is kept. **But no case reached term 0 after a promotion**, because the owner always left, and none checked which path it had taken. Sixty more cases keep the owner, and crash each party at six moments on both paths. Every case now asserts its path. |
| `ChangeInDoubtTest`: with the registry stopped in mid-change, appends had to go on; now they must wait if the change relies on the end | **Less strict, and not because the test was wrong about the promise.** While such a change may still land, taking an append breaks P1, as the model shows, so this design cannot pass the old form. Reads must still go on, and so must appends after a plain truncation. The wait is an exception to "settled streams need no registry", which `docs/reference/guarantees.md` now states. |
| `ChangeInDoubtTest`: an only node that restarted in mid-change had to serve with no registry; now only once that is back | **Less strict**, and a second such exception. It also asked nothing of the node meanwhile. Now an append must be held, and a read is judged by the checker. |

Added as well: `UnopposedTest`, in which others are elected before the owner learns of its promotion, and a member that is behind takes over a joint ballot; three planted bugs, each caught as P1;
and `SeedsTest` requires the seeds to reach both new branches. No scenario guards the rule that a restarted member of `next` must reach the commit point: only [the model](model.md) does.

## Review at 1dc18a0

By someone who wrote none of these, nor the system. The four seeds behind [the simulator's three changes](stricter-checks.md#three-checks-that-were-wrong) were replayed on the code that had failed them, and traced. The rest was judged by reading.

| what changed | was the old one wrong? | is the new one as strict? |
|---|---|---|
| Extended run: appends may wait for the registry behind a closing change | No. It held the promise as first written, and the promise was weakened. | **No, and it is wider than the limit.** Any conditional change near the onset excuses the stream's appends for the whole outage, even one that was answered. So does a count that is looser than *any* earlier one. |
| Extended run: a retry may get its first answer after a deletion for good | Yes. P6 demands that answer. | Nearly. Its position is still checked. But an attempt that ended unknown counts as stored, so a retry that was first stored after an *unconditional* deletion would pass. |
| Extended run: what a count took may not come back | It was too loose. | Stricter. |
| Simulator: creation shuts out no change | Yes. In 301155 the change named epoch 1, ended unknown at 1.41 s, and took effect just after that epoch was made at 1.73 s. | Yes. Later epochs shut out as before, and a new record must now keep everything. |
| Simulator: a tail that was told "lost" subscribes again | Yes. In 7922 and 473752 the lagging tails had been ended with that error, as P7 allows. | Yes. It must catch up, and a second "lost" fails the seed. |
| Simulator: the highest possible end after a rollback | Yes. In 7505 the stream had 181 acknowledged events and a count of 9, so a tail rightly began at 172. | Nearly. The bound also counts the end from before the loss, but only until the read that follows at once. |
| Simulator, in 0a9f98b: a second forced recovery loses from where its copy differs | Yes. In 1021551 the node kept exactly the chosen copy, and every append was whole. | **Wider than it need be.** Once a stream has been recovered, any difference in a later chosen copy is excused, even a live one's, and not only events that were given up. All that the copy holds must still be kept. It has no test of its own. |
| `PriorArtTest` lifts the cap of its cancelled wave | Yes. Two copies of 4 MB at 50 kB/s need 160 s, so it passed only by a bug. | Yes. Its assertions come first, and `StoppedWaveTest` is new. No scenario lets such a move end *at* its cap. |
| `FailureTest` waits for a committed heartbeat before it puts the old disk back | Yes. It demanded the retirement of a disk that the registry cannot yet know to be old. Such a disk starts unproven, since every boot clears the record of a clean stop. | For the old disk, yes, and the wait cannot be met by a stale status. **But nothing replaces the case that it met by accident**: a cleanly stopped copy, put back after one boot with no heartbeat. |
| `HttpFuzzTest` takes only a whole status line for a bug | Its first form is not in the history. An error may quote the request, so a bare search for the words would be wrong. | Yes: every 500 has that line, and a test shows that it is seen. **But an exception outside a route only closes the connection**, which `anyBytesOnAConnection` passes. |

To see what the first excuse hides, saved records were checked again by two copies of the checker: one that excuses only a change that was still open or had ended unknown, and one with no such excuse.
Of the eight local extended runs at 1dc18a0, the first copy changed no verdict, and the second found two more waits in seed 61. So the excuse is needed, and its extra width hid nothing. The check itself was left as it is.

**Two more checks seem wrong**, and have not been replaced. `Trim.mayHaveActed` takes a change that was answered "deleted" to have done nothing, though an earlier attempt may have (seeds 61, 64 and 65).
And a conditional change's prompt "unknown" counts as an outage, where an append's does not (seed 63, once).

[claims.md](../testing/fault-run/claims.md) was held against the README and `docs/reference/guarantees.md`. Six claims had no row, and eight rows were out of date. `guarantees.md` named only a conditional deletion as waiting for the registry, and now says what `retention.md` does.

## The first whole promise check, and episodes for the newer features

All of this ran on five to nine cores of a machine that others kept busy, and mostly beside seeds or the hunt for planted bugs at the lowest priority. The rate was chosen beforehand: 300 requests a second, and 600 or 200 to the hot stream.

| code | run | result |
|---|---|---|
| 70ac8b2b | Promise check, seed 810801, all 116 episodes, 71 minutes | No loss or wrong answer in 1.77 million acknowledged appends, and promise 55 held. Four documented carve-outs broke 29 and 57. One read was refused in `lossy_node` (28). 52 of 470,000 HTTP answers were late, while processes restarted (12, 34). Three waves of the hot stream took over a minute (40). |
| 00ccc123 | Seed 810802, seven episodes, then ended by hand | **A rollout deleted the events of five streams whose owners had since been told that they keep everything** (51, 91). 1c797649 fixed it. 53 HTTP answers were late. The new upgrade episode was itself wrong twice: it used a switch that had been removed, and then waited for ever for its own tasks. |
| 1e1be870 | Seed 810803, eight episodes | No loss or wrong answer. 46 HTTP answers were late, and three requests to one node waited or were refused in the upgrade (57, 92). Those that were looked at came in a new cluster's first seconds of load. |
| c9dbe781 | Seed 810804, the rollout | It held. Six HTTP answers were late at the start. |
| c9dbe781 | Extended fault run, seed 810805 | **No verdict.** It was ended after 12 minutes, since `--minutes` does not cut the first deck short, and a record that was not closed cannot be checked. The cluster took about two minutes to become healthy after three episodes. At 70ac8b2b the first of those took 114 s against 127, so the cores are the likely cause. |
| 1ea18001 | Extended fault run, seed 810806, four episodes, untimed | Passed. |
| 1ea18001 | The customer's 28 reproductions of classes F to I | All show their bugs gone. |
| 4ef030a1 | Promise check, seed 810807, 52 episodes in 24 minutes on nine cores | No loss or wrong event in 542,000 acknowledged appends. No HTTP answer was late, and 55 held. Two documented carve-outs broke 29, and one read took 3.03 s in `lossy_node` (28). **Eight streams that served the Java client were listed as waiting** (46), which is a known issue. |
| 4ef030a1 | 40 of the 42 reproductions of class A; none of B to E | 36 show their bugs gone. Three send changes with no condition, which are now refused, so they need adapted copies: `paused-node-runs-a-stale-delete`, `lifted-limit-lands-later-and-deletes`, and `slow-clock-acknowledges-events-that-vanish`, which says "still there" though it shows every acknowledged event. `two-recoveries-at-once-report-events-that-are-gone` failed in its set-up. |
| 70ac8b2b | Seeds 81,000,001 to 81,003,000 | All passed. |
| 1ea18001 | Seeds 82,000,001 to 82,004,000 | 82002230 failed, and is a known issue. |

The model did not change, and its full check was not run. A seed now costs over half a second of a core, so 20,000 did not fit.

**The three slow waves** moved a stream of over a million events at about the least pace. In two, the epochs show that repair had first moved one copy for its zone's sake, which the wave then made pointless. The check's minute was left as it is.

**Seed 82002230.** The only owner is retired by force while it runs. 32 ms later it truthfully tells another node that it holds the stream, and that node frees its left copy. The events are on the retired disk, as they would be had the retirement come a moment later.
That breaks the letter of promise 76, so the checker was not changed. Seeds 701793 and 707417, from another 9,000, were judged to be false alarms, the second by inference from the weather's longest delay. Their checks were left unchanged then.

The first [has been fixed since](bugs/freed-on-a-retired-nodes-word.md), and the other two were traced. In 701793 a node stored the event 0.7 s after its retirement, so the registry never had its count. The guide says that such an event expires late by the node's downtime,
but the checker ended that downtime when the machine joined under a new id. It now lasts until the recovery, for those events only. In 707417 a notice of a broken link arrived 7 s after the faults had ended, and 0.3 s before the status was sampled.
The sample now waits until 1.2 s after such a notice, and is as exact as before. With only these two changes both seeds pass, and 82002230 still fails.

**A backup is checked as a read.** What a restore brings back is recorded as one read of the original that lasted as long as the backup did. So the existing checks of freshness, atomicity, times and deletions apply, and nothing has to stand still for a comparison.

**Planted bugs rot in silence.** Of the patches, which have no context, one that only inserted lines no longer compiled, and one had moved to another line with the same text and survived. `--check` passed both. It now refuses hunks that only insert.
`no-tombstone` gets past its scenario, and now rests on the seeds. `read-with-record-in-doubt` survives: neither the tests of `ChangeInDoubtTest` that take no parameter, nor a scenario that stops the registry at each moment after the boot, showed it. 
No other rule covers it. The scenario's only read came while the node still awaited testimony, and the lookup with which a node starts then won the race. `RetentionTest.norDoesItAnswerWhileTheRegistryIsDown` lets the witnesses testify first, and catches it.

| test that its author changed | verdict |
|---|---|
| `WitnessesTest` starts the old disk first | **It lost the other orders.** Six are back as a test of their own. |
| `RowsTest` waits 26 s a round where it waited 25 | Its timing was changed after it failed. It still asserts the same, but no longer meets a row that the patrol has unfolded. |
| `RateControllerTest` has 64 senders that use their grants, where 16 sent a fixed amount | The rule changed, and the test follows it with the same tolerance. |
| `RegistryOffThePathTest` admits those that needed no disk, beyond 8,192 | Still exact, and bounded by 8,300. |
| `OverloadTest`, `SalvageTest`, `EveryBitTest`, `HandBackTest`, `ChangeInDoubtTest`, `EvenCopiesTest` | As strict. |
