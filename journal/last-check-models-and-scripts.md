# The last check: models, seeds, planted bugs and reproductions

Someone who wrote none of the product ran these checks, each once, on a machine that others kept busy. What failed was run again only to find out why.

| check | code | result |
|---|---|---|
| The full model check | fd4fe197 | All 217 runs came out as expected. The models are the same at 759a8ae9. |
| The customer's 42 reproductions of class A, seven of them adapted, and an adapted F3 | fd4fe197 | All show their bugs gone. |
| The 53 of classes B to E | fd4fe197 | 52 show their bugs gone. **D3 gave no verdict**, and shows its bug gone once adapted. |
| The 28 of classes F to I | f53e3181 | All show their bugs gone. |
| The six of class F, with F3 adapted | 759a8ae9 | All show their bugs gone. |
| 10,000 seeds from 933,000,001 | fd4fe197 | **933001439 failed**, by a fault of the checker. |
| 15,000 seeds from 933,100,001 | f53e3181 | **933101563 failed**, by a fault of the checker. |
| 6,000 seeds from 933,200,001 | 1d9a5f24 | All passed. |
| 10,000 seeds from 934,000,001 | 2902156a | All passed. |
| 7,000 seeds from 934,200,001 | 759a8ae9 | **934206349 failed, by a fault of the product that is still open.** |
| The 83 planted bugs | f53e3181 | 82 were noticed, `read-with-record-in-doubt` among them. **`evicted-replica-changes` survived.** |
| The 83 planted bugs | 2902156a | All were noticed: 70 by the check of the promise that they break, and 13 only by another check or a scenario's own assertion. |

**What was not run.** The plan was 50,000 seeds and the reproductions on the final code, which is 759a8ae9. The machine was losing a third of its time to its host, and the project's tests needed the rest.
So only 7,000 seeds and class F ran on that code. Two more batches of seeds were ended early to free cores, with no failure, and are not counted.

## The failures

**Seed 934206349** shows that [a second recovery can call a sound copy damaged](bugs/second-recovery-calls-a-sound-copy-damaged.md), and then give up its events if it is told to keep positions.

**Seed 933001439** showed two events 261 s after they had expired. Their only node stored them 0.4 s before a power cut, and they were recovered from its old disk five minutes later. Events that follow a node's last report get none of its downtime, as the guide says.
The checker had ended that downtime when the machine joined again under a new id. It [now lasts until the recovery](fault-runs.md), for such events only.

**Seed 933101563** showed an event 2.6 s after it had expired. The registry stopped before the first node's first heartbeat, so that node knew of no peer, and had no second timer for 3.2 s. Its age clock rightly stood still.
The checker counted the peers that ran, and now counts those that the node has been told of. The guide's table of unmeasured time lacked this case too.

**D3, an unreadable sector,** never injected its fault. Its library replaces `pread`, and tables are now read with `preadv2`. With both replaced, the unchanged script sees the node mend the sector and serve all 101 events.

**`evicted-replica-changes`** was once caught by seed 196, and now passes 2,000 seeds. The rule is still needed: with the patch applied, all eight conditional cases of `EvictedReplicaTest` fail. The patch now names one of those.
So the random seeds would no longer find this kind of loss by themselves. `no-tombstone` and `proven-once-compared` are the other way round: their scenarios miss them, and only seeds catch them.

## The adapted reproductions

Eight scripts delete or change limits with no condition, which is now refused. Their copies name the stream's end or its present epoch, and keep their faults, timing and verdicts. A second tester read them, and D3's library, and found them as strict.

| script | what the copy shows |
|---|---|
| `one-fast-clock-deletes-unexpired-events`, `slow-clock-acknowledges-events-that-vanish`, `brief-clock-step-deletes-events-after-it-is-over`, `fast-clock-destroys-young-events`, `two-recoveries-at-once-report-events-that-are-gone` | Every change was made, and every event was kept. |
| `delayed-limit-takes-later-events` | The late request is answered `wrong_epoch`. |
| `paused-node-runs-a-stale-delete` | The later events stay. The condition alone would save them, so this no longer tests the request's deadline. `bin/check-promises` does. |
| `lifted-limit-lands-later-and-deletes` | Its lone node now refuses both changes while the registry is paused, which shows little. A further copy with three nodes at factor 3 passed too, at f53e3181. |

## Tests and checks that their authors changed

Every change that removed or altered a line of a test between fd4fe197 and 02bd7f17 was read. Those that only follow a new signature or choose ports differently are left out.

| test | verdict |
|---|---|
| `LoadMonitorTest.theWindowSettlesWhereADiskThatIsGivenTooMuchIsNotTakenForStalled`, in 47b919a5 | **It is looser.** Its connections and its disk's rate were doubled, so that it clears a new threshold of 4,096 open requests. The old workload now settles at a window of 457, where the test wants 250 to 350. By the same arithmetic a disk that takes 2,000 requests a second from a loop waits for 2 s. That was not tried on real nodes. At fd4fe197 a disk's wait did not cut the window at all. |
| `RowsTest`, 25 s to 26 s, in 4336e121 | It is as strict, and the change is no longer needed. At fd4fe197, with every gap from 20 to 35 s at both factors, the tails got every event within 20 ms. Only a gap of 20 s at factor 3 had an append that a row did not deliver. |
| The simulator's two new excuses for late expiry, above | Both are time that a node cannot measure, and each is bounded by the fault. The second trusts the node's own list of peers. |
| The simulator's wait after a held-up notice of a broken link | It is as strict. The status is sampled 1.2 s after the notice, and judged as before. |
| `MassFailoverIssues`, deleted | It was wrong, since it overran the simulator's own input thread. `ElectionQueueTest` has the same seed, streams, callers and limit. Real nodes that are short of processor time still fail over slowly. |
| The fault run's wait for a revoked token, in f2503ab8 | It is as strict. A node's three minutes begin again only while its port refuses connections, and the limit of 60 s on serving is unchanged. |
| `RejoiningTest`, in 02bd7f17 | Its assertions are the same. Its set-up now suspends a member after the product's 10 s instead of 1, and so avoids a known issue that has a test of its own. |
| One test of `LingerTest`, and `SharedSocketTest`, deleted | They went with the code that they tested. |
