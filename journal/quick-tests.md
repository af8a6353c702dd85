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
