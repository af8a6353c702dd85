# Tests that fail only sometimes

**Problem.** One failure in about 5,000 tests keeps a change from landing, and a race in `FlakyBucketTest` had just done so. Six more tests had each failed once on crowded cores, with no known cause.

**Method.** A whole run takes 18 minutes on 32 cores, and the search had about four. So we read the newest tests for fixed sleeps, ports and tight limits, and then repeated only the suspicious step, in a copy that needs no new cluster each time.
The machine's load average was 100 to 230 throughout.

| what was repeated | runs | failures |
|---|--:|--:|
| The modules `client`, `gateway`, `server`, `storage`, `backup` and `kurrent` | 3 each | 0 |
| 80 quick classes that use threads, sockets or a clock, for 15 s each in a warm JVM | 8,751 in all, and 1 to 300 each | 0 |
| Eight new or changed classes of real processes | 2 each | 1 |
| The last step of `TokenLimitsTest`'s case for the Java client | 30 | 1 |
| The TypeScript client's batch with a silent answer, at a deadline of 60 ms | 400 | 5 |
| `FlakyBucketTest` after its fix | its 40 seeds seven times, and 400 seeds once | 0 |
| `OperatorReportsTest` and `MirrorClustersTest`, with this release's pace of waves | 1 each | 0 |

## Causes

| test | cause | what was done |
|---|---|---|
| `AdministrationTest` | The registry had no leader for 270 s after its leader was killed. | [One cause that fits](bugs/lost-answer-stops-the-registry.md) is fixed, though it is not proven to be this run's. The search found [a halt](bugs/deposed-registry-leader-halts.md) too. |
| `retries.test.ts` | Node.js counts timers in whole milliseconds, so 328 of 400 fired early. A batched append then had time left for a useless retry, which the test could see. | The timer is rounded up. There were no such retries in 800 runs. |
| `TokenLimitsTest` | Two appends that the node had admitted, we think, still waited for the disk at their deadline, and so ended as unknown. | Such an append must be stored, and counts against the limit. A refused one that ends as unknown still fails the test. |
| `KilledRestoreTest` | It wanted a refusal's words from the Java client. That tries until 270 ms before its deadline of 3 s, and has no words if the last answer is late. | The words come from one request whose answer is awaited. |
| `CutOffTest` | It gave a subscription 2.5 s to open, and would send a slower one away. This was found by reading; the failed run's log is lost. | It waits for the confirmation. |
| `StalledLogTest` | It freed ports from the range of outgoing connections, and used them later. It was not seen to fail. | It takes them from `Ports`. |
| `BadInputTest` | A node tells its clock while a frame arrives slowly, which the test had just been taught. We found no other race, and the failed run's log is lost. | Nothing. |
| `SavedCopiesTest` | The cluster was not healthy within 90 s. Its servers had taken 50 s to start, and a node that is that starved rightly counts as backlogged. The log does not show which node or why. | Nothing. |
| `OperatorReportsTest` | Not found. Its servers had taken 25 s to start. | Nothing. |
| `SmallHeapTest` | Not found. [An earlier entry](quick-tests.md#on-starved-cores) has what is known. | Nothing. |

**Wrong guesses.** We expected the seeded tests with real threads to be the danger, and none failed again. Most of what we found was one pattern: a client that retries until its deadline, and a test that asserts how it ended.

**What stands in the way.** Two runs of a class show only failures that come about every other time. A test that fails once in a hundred whole runs needs days of this machine to find by repetition.

## One slow round in `RollingRestartTest`

At `9ea7ef7fd` a round took 2.4 s where 2 are allowed, while other work ran beside CI on the same disk. Both live nodes logged that requests were timing out, and in the same seconds the third took 3.2 s to start, where its other starts and theirs took 1.0 to 1.6 s. The round began over a second after that node's death, so it did not wait for the whole of its absence. We infer a stall of the shared disk, which was not measured. The test is unchanged.
