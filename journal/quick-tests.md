# Running the tests side by side

**The problem.** A whole run took 23 to 28 minutes on 32 cores. Maven tests a module only after the tests of all that it depends on, and there was no quick subset.

| option | outcome |
|---|---|
| More Maven threads and forks | Not tried. The chain of modules stays serial, and the registry's tests alone hold it up for three minutes. |
| One Maven for each module, after one build | Not tried. Maven 3.8 finds a sibling module only if it builds it too, or if it has been installed, and installing would mix up two checkouts. |
| Build once, and give the classes to JUnit's own launcher | Chosen. The build takes 95 s with all static checks. `bin/test -Dtest=...` still goes through Maven. |

**The simulator's tests share one JVM.** They read no real clock and share no state, so their methods run concurrently, and the compiler warms up once. All of them take 129 to 134 s on 11 threads, at the lowest priority.
Every other class gets a JVM of its own, the slowest first. The list of slow classes is a file that a run writes. Tags in the sources would give no order, and would go stale unnoticed.

**What went wrong.**

- That one JVM had no limit on its heap. It grew to 32 GB, and the kernel killed it. It passes in 9 GB, with no full collection.
- The lowest priority starves it on a machine that others saturate: it once took 934 s.
- One recovery test waits four minutes, which made its class the longest by far (709 s under load). It now has a class of its own.

**Measured**, each once, on 32 cores that other work shared. None of these is a quiet run.

| run | load average | stolen time | seconds |
|---|---|---|--:|
| Whole, 2,833 tests | 100 to 240 | 22% | 1,721 |
| Whole, with the slowest first; the simulator was killed | 90 to 270 | 9% | 1,221 |
| `--fast`, 2,097 tests, with nearly every module to compile | 120 to 215 | not recorded | 452 |

**What is left.** The system tests start only when the unit tests have ended, and the last two minutes of those are three classes of the registry that wait for real elections.

## One queue, by measured load

**The problem.** A whole run had grown to 19 to 24 minutes on 32 cores, and `--fast` started 248 JVMs. Four things set the length.

- The 58 slow system classes need 5,788 s, and ran in six slots of five cores each: 16 minutes.
- They began only after the unit tests, and the tests of the known issues, which cannot fail, ran after them.
- One class took 427 s. Its methods took turns under a lock in `/tmp`, even in different networks.
- A build with no change took 85 s. The generated gRPC classes and one filtered resource were written anew each time, so five modules were compiled again. It now takes 23 s, half of which packs the archive.

**A wrong guess.** We took the system tests to be mostly waiting. The registry's tests are (0.3 to 0.5 busy cores), but those of `LostRegistryTest` keep 1.1 to 2.7 cores busy, since they start and restart six JVMs.
So processor time, and not the number of slots, bounds a run.

| option | outcome |
|---|---|
| Sixteen slots of two cores | Not tried. A cluster starts slowly on two, and the tests that offer a fixed load fail there (see below). |
| Start a job whenever the machine has idle time | Not tried. A test that waits now loads the machine a moment later, and no two runs would be alike. |
| Start jobs while their measured load is at most two thirds of the cores, each on the five least loaded | Chosen. A job still sees five cores, as it did. `LostRegistryTest` and `OldCopiesTest`, listed at 438 s together, took 213 s by method on six cores. |
| Compile without the static checks, and run those beside the tests | Not built. A clean build took 38 s in place of about 110 s, but it would leave unchecked classes in the tree. |
| Only the quick compiler for the unit tests | Rejected. It took the client's from 15 to 8 CPU-seconds, but the registry's from 73 to 78. |
| The parallel collector, compact headers and less inlining for `--fast` | Chosen. The simulator's quick tests took 341 CPU-seconds in place of 411. Each flag was not timed alone. |

A method is split off by JUnit's filter on names, and the class's own job runs all that is not listed, so a stale list loses no test. The run also fails if some class reported no test.

The first whole run with this queue took 1,661 s on 26 cores, of which the build took 123 s. Other work crowded its last ten minutes. One test failed then, because a client refused some of a preload of 1,500 appends unsent. Every preload now waits for room.
Most busy cores in `testing/slow-classes.txt`, and the seconds of its methods, are still estimates. That run's own were not taken over, since a crowded test seems to need fewer cores than it does.

**`--fast`, measured** once each without the build, on a machine whose other work ran on the same cores at a lower priority.

| cores | load average | tests | seconds |
|---|---|---|--:|
| 6, before the new flags | 20 to 40 | the same classes as before; ten cases failed for an unfinished change elsewhere | 179 |
| 2 | 110 to 150 | 3,075 | 505 |

The target of five minutes on two cores is missed. The run takes 834 CPU-seconds, half of them in the simulator, so only leaving tests out would meet it.

## On starved cores

Eleven classes ran with `--starved --load 150` on six cores, and 31 more with `--load 150` on four, each once. The machine's load average was 60 to 180, so a cluster had about one core or less, and a server took 5 to 10 s to start.

| test | cause | what was done |
|---|---|---|
| `RandomBackupTest` | Not timing: a change to the Java client had outdated the test's model. | It was mended with that change. |
| `SmallHeapTest`, answers that are never read | The attack took 134 s. The hand-written gRPC caller answered no pings, so the node rightly closed the customer's connection after 120 s. | The caller now answers. An attack that only slept for 130 s failed before that change, and passed after it. |
| `SmallHeapTest`, gossip that never ends | The node never held the 16 MiB that show the attack to have reached its limit. The cause is not found; it passed in a second starved run. | The wait now reports the most that it saw. |
| `KurrentTest`, readers that ask for more than the heap | The case needs 2,500 pages of 1 MB to be fetched within the port's deadline of 60 s. Only 741 calls were evicted, and the others were correctly told to try again. | It counts as 3.3 cores, and prints each call's outcome. |
| `StormTest` | Its fixed load was more than the cores could serve: appends took 25 s before any fault. Every answer was right. | It counts as 3.3 cores. |
| `PartialPartitionTest` | One round took 3.1 s against a limit of 2 s. A round had taken 2.3 s before any cut. | It counts as 3.3 cores. |
| `PowerCutTest` | The test starts six servers one after another while appends wait. That took 90 s, which is the appends' deadline. About 20 s of it, after the second node had begun to serve, are not explained. We suspected the listing from the command line, which took 2 s when timed. | It counts as 3.3 cores. |

Nothing was done that would let the last four pass on one core, and no limit was changed. `CommandLineTest` (258 s) and `KubernetesTest` (241 s) passed within a minute of the guard of 300 s.

On 32 nearly idle cores, `bin/test --fast` then took 89 s without its build, for 3,324 tests.
