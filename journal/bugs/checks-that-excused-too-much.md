# Checks and tests that had been eased after they failed

**What.** A review of `90fe847` listed the checks that were changed after a failing run. Someone who had written none of them went through that list, and through the later changes to checkers.
One narrower check found a bug: [an append waited for a stalled disk](append-waits-for-a-stalled-disk.md).

## The review's list

| Commit | What was eased | Now |
|---|---|---|
| 0c91731 | The simulator took "deferred" for an answer. | [Restored](deferred-taken-for-an-answer.md). |
| | The count of planted bugs was out of date. | Their README has the count, and names the one that only its scenario catches. |
| 12bdc74, 9df6933 | Under the least window, the scripted node says "deferred". | As strict. A real node always says so, and `RegistryOffThePathTest` holds a real node and client to the same bound. |
| 80c77fa | 10,000 creations came in five bursts. | The single burst is back beside them. 8,192 must be deferred, which is the documented bound, and the rest refused in the same 20 ms. |
| 5ccd80d | A slow leader's peers had heard of its slowness. | The first workload is back beside it. It takes 176 ms, so its limit is 200 ms and not the first 100. **That is less strict**, and within the promised second. |
| c2777e3 | The test of a returning node first waited 20 s. | The first workload is back beside it. The node still wins an election there, which no promise forbids, so it requires an append in 100 ms instead. **That is a different check.** |
| 945ac35 | `RateControllerTest` had 45 ticks. | Restored to 30. |
| 810e25d | After a "safe" status, streams were asked 400 at a time, each batch with 4 s of its own. | All are asked at once again, and share 4 s. 12,000 are retried once a second and not four times, which the simulator cannot take in. `MassFailoverTest` has [callers that never pause](eager-callers-stall-a-failover.md). |
| 67ae6c5, 534ea63 | A recovery forgets what clients saw beyond the copy's committed end. | As strict. A recovery must keep uncommitted appends, which may lie where clients saw others. |
| d088b4f, 708849a, 908d971, 0b8b252 | Wrong clocks excused second copies and ages in the fault runs. | No clock excuses a second copy or an early expiry, and a wrong boot lasts 35 s. |
| 400fd30 | The simulator waived P6 for skewed clocks, and for copies far apart. | No clock excuses it. A second copy needs a call that began after two minutes, and must lie beyond what the stream held when a late attempt arrived. |
| 333640b | `FailureTest` waited for a heartbeat before it put an old disk back. | A second test puts it back at once, and requires every event whether or not the node keeps its id. |
| 7fec70a, 0aab230, 65d85ad, 7da8550, 2212b94, 84502db | Allowances in P8. | What a lifted limit had taken may stay gone, which is the promise. The rest are for [open bugs](promises-that-limits-took-back.md) or an excused loss. |
| bd51273, df5a3e2, b9a29ea, 45e7c8b | Appends may wait for the registry behind a closing change. | **Not restored.** It is an [open bug](promises-that-limits-took-back.md), and now has a test. |
| 4c01f36, 34bef04, 8758a14 | One kind of "unknown", and a revoked token's tail, are not outages. | As strict. That "unknown" must name a fresh end, and such a tail is meant to end. |
| a0fdcbe | A stream whose events have all expired ceases to exist when its limits change. | **Not restored.** No promise says when such a stream exists, and the test pins what retention.md says. |
| 88ac1a2, 4bf94d8, ffdfe20, c300bde | Checks that failed a system that had done right. | As strict, by reading. Each excuse needs a fault that was really injected. |
| 0a9f98b, 6d80418, 7129d48 | Various. | They had been taken back before the review. |

## Later changes

| Change | Verdict |
|---|---|
| The workload runner retires a wiped node itself. | As strict. It does so only on the one new refusal, with the effect that `--replace-lost-disk` used to have. A second lost disk still fails the run. |
| `StaleRequestsTest` and `LongPause` cut the sleeper off. | Stricter. Its peers' old frames made it remember ids for longer, which hid the planted bug. Four long pauses in ten still have no cut. |
| Once most clocks had been wrong, late expiry and space were excused for the rest of a seed. | It was looser. A wrong agreement now counts like a wrong clock, for the 245 s that a node keeps it, and space is checked after that. |
| The stamps of two copies were not compared once any clock had been wrong. | It was looser. Only a clock that was wrong between the two skips that, and the check of positions above needs no clock. |
| The registry's test scene reports dead peers. | As strict. A real node pings each node that is down (`PeerFencing`), and `DuplicateNodeGuardTest` covers one that answers. |
| Two tests of excuses were deleted. | `StreamHistoryTest` has a stricter one. The two assertions of `DoctoredDeletionsTest` that still apply are back. |
| After the faults, a stream that the registry said needs a recovery could refuse appends. | It was looser, since the system excused itself. The operator must now have retired one member by force and kept its disk, and another member must have restarted. |
| A tail that started beyond the known end of a recovered stream could be told "lost", and was then dropped. | It was looser. The answer must name an end that is possible and lies before the start, and the tail is opened again and owed its events. The "lost" itself is [the cost of a fix](resumed-tail-skips-new-events.md). |
| Two tests in `RegistryOffThePathTest` gave their lone node a witness. | One has lost it again. The other needs it, since a lone node's appends wait for the registry. That is a known issue, and the first workload is back in `FrozenStreamIssues`. |

## Other excuses that were narrowed

- The simulator let every event expire 30 s early or late, so it hardly checked its limits of 1 s and 35 s. It now allows 3 s, and more only once a clock has been out.
- The simulator did not time a node whose disk was slow.
- In a fault run, a deletion that ended "unknown" excused the loss of every later event, and such a limit could take effect 90 s after a later one was answered. Both now end with the call, or 3 s after it over HTTP and gRPC.
- The simulator skipped the stamps of two copies if a clock went wrong before the final read. It now goes by when the second copy was first seen.
- A fault run let a node on a slightly old disk hang for any reason before it resumed a paused peer. That wait is now checked.

One easing remains. With four nodes, that episode resumes the paused peer once the node has waited four seconds for its testimony, since it [cannot start without it](../../docs/known-issues.md). Runs with more nodes keep the peer paused.

One check was wrong. The widened check of the promises called "healthy" false while a node that had been drained, stopped and retired was still dead. It now leaves out a node that the same answer shows as retired.

`StaleWitnessTest` had come to pass without its fix, since a restart now takes longer than the test held a message back. A tester lengthened that from 800 to 1,500 ms, and saw it fail without the fix again.

What is still excused beyond a promise belongs to a known issue: an old disk at factor 1, most clocks being wrong together, and the [open bugs](promises-that-limits-took-back.md) above.
