# Fault runs: results

What is checked, and how, is in [testing/fault-run/README.md](../../testing/fault-run/README.md). The main verdicts are in [fault-runs/](fault-runs), as they were
first given. The newest check comes first, and every failed run is listed with its cause. Several runs failed on checks that were themselves wrong;
[the journal](../fault-runs.md) says which, and what replaced them. "Commit" is that of the system's code.

## On ten cores of their own, at 38bb1de, 65262f0 and 02bb397

Each run was made once. The machine's other cores were busy, and a few builds shared these ten at the lowest priority. 65262f0 adds only [a fix of the client's queues](../bugs/backlog-starves-itself.md).

| seed | commit | `faults run` with | episodes | appends acknowledged | streams not read back whole | verdict |
|---|---|---|---|---|---|---|
| 520101 | 38bb1de | `--minutes 8` | 52, in 20 minutes | 2,439,630 | 4.1% | [Passed](fault-runs/38bb1de/seed-520101.txt) |
| 510301 | 65262f0 | `--extended` | 65, in 34 minutes | 4,661,202 | 5.6% | [Passed](fault-runs/65262f0/seed-510301.txt) |
| 530401 | 02bb397 | `--minutes 8 --extended` | 65, in 36 minutes | 4,551,368 | 3.6% | [Passed](fault-runs/02bb397/seed-530401.txt) |

Nothing was changed on account of the failures of 520101 in the next section, so this pass does not explain them. It does suggest that they lacked processor time: the load alone kept 5 to 9 of the ten cores busy.
Here no wait for "safe to restart" took over 10 s, and a registry member rejoined within 15 s wherever that was looked at. A node is called backlogged while over 1% of its requests wait for 250 ms, which on a saturated machine need never end.

`workload run workloads/hearthline-faults.json --scale 0.05` ran to its end twice on the same cores, and every check held. The first kill found a hot stream at factor 1 in the second run only, so the two cannot be compared.

| client | appends that failed | slowest append with no faulted node | slowest append known to be at factor 3 |
|---|---|---|---|
| 38bb1de, logging its slow calls | 33,318 | **22.8 s** | 1.8 s |
| 65262f0 | 99,131 | **25.0 s** | 1.5 s |

The failures came in the first 20 s after the killed node served again. In the first run, all the slow appends that were looked at went to a node that had just come back, which the runner no longer counts as faulted.

## After witnesses were added at factor 1

These runs had 8 cores of a machine whose other cores were busy.

| seed | `faults run` with | verdict |
|---|---|---|
| 520101 | `--minutes 8`, before the witnesses | **Failed**: a node could not replace its disk while 9 streams were lost. That refusal [has been fixed](../bugs/any-lost-stream-blocks-a-new-disk.md). Why the 9 were not recovered is not known |
| 3 | six episodes | **Failed**: RECOVERY. Nodes stayed backlogged, so none was called safe to restart within 3 minutes. Other work shared the cores |
| 520101 | `--minutes 8` | **Failed** after 7 episodes: RECOVERY, for the same reason. Other work shared the cores. Every other check that was tried held |
| 510301 | `--extended`, before the witnesses | **Failed**: [a replacement of a disk was refused](../bugs/any-lost-stream-blocks-a-new-disk.md), once wrongly and once against the script's expectation |
| 520101 | `--minutes 8` | **Failed**: RECOVERY, since a node was not called safe to restart within 3 minutes. Its 52 episodes took over 75 minutes, a registry member took 65 to 115 s to rejoin, and the read-back never gave a verdict |
| 1 and 2 | `slightly_old_disk` and `replace_disk`, on four nodes, light and untimed | **Failed** on two faults of the script: `replace_disk` gave up a second disk while streams were lost, and then retired a node that a wave named. In seed 2, four old disks passed and two were recognised, and no promise broke |

## After the pacing of waves was rewritten

These are the author's own runs, each made once on a virtual machine of 8 cores. Seeds 15101 (30 minutes) and 15102 (30 minutes, `--extended --rate 2000`) passed at 945ac35.
Seed 15103 (`--minutes 15`) and simulator seeds 6,100,001 to 6,150,000 passed at 534ea63, which only raised the pace's floor and corrected the simulator's checker.

## The check at d088b4f

**It passed.** It was made by someone who wrote neither the system nor the fault runs. Each run was made once, on a virtual machine of 8 cores, and the verdicts are in [fault-runs/d088b4f/](fault-runs/d088b4f).

| seed | `faults run` with | appends acknowledged | streams not read back whole | stored twice under a wrong clock | verdict |
|---|---|---|---|---|---|
| 582267 | `--extended --rate 2000`: 30 minutes | 2,891,413 | 3.8% | 38 | Passed |
| 359412 | nothing else: 30 minutes | 3,752,140 | 6.6% | 24 | Passed |
| 914853 | `--extended --rate 2000 --secure --minutes 20` | 3,659,229 | 2.7% | 67 | Passed |

The excuse for storing a retry twice accepts any node's wrong clock, where the guarantee names only the stream's own nodes. The episodes of 914853 took 41 minutes on a saturated machine.
Simulator seeds 5,000,001 to 5,050,000 passed too. The same checker found two replaced tests as strict as the old ones: the check of P8 below, and [the test of the least window](../overload.md#the-second-attempt).

## The check at 6f8a55e

**It did not pass**, because a check was wrong. The three runs had 8 cores each of one machine, and the verdicts are in [fault-runs/6f8a55e/](fault-runs/6f8a55e).

| seed | `faults run` with | appends acknowledged | streams not read back whole | verdict |
|---|---|---|---|---|
| 582267 | `--extended --rate 2000` | 2,833,330 | 2.7% | **Failed**: P8 once |
| 914853 | `--extended --rate 2000 --secure --minutes 20` | 3,243,246 | 7.2% | **Failed**: P8 4 times |
| 175208 | nothing else | 3,785,222 | 2.7% | Passed |

A retry had been stored twice while a clock was wrong, which is a documented limit. A limit on the count then kept the right events, but the check left second copies out of the stream's length.
It now counts each copy from the call that stored it, and verdicts say how many there were. Both saved records pass that check. The checker also found [one fix to be partial](../bugs/new-home-waits-for-the-registry.md).

## The check at 5ccd80d

**It did not pass.** It was made by someone who wrote neither the system nor the fault runs. Each run was made once, on a virtual machine of 8 cores, and the verdicts are in [fault-runs/5ccd80d/](fault-runs/5ccd80d).

| seed | `faults run` with | appends acknowledged | streams not read back whole | verdict |
|---|---|---|---|---|
| 730419 | nothing else: 30 minutes | 3,842,392 | 3.3% | Passed |
| 582267 | `--extended --rate 2000`: 30 minutes | 3,217,561 | 4.3% | **Failed**: AVAILABILITY 5 times |
| 914853 | `--extended --rate 2000 --secure --minutes 20` | | | **No verdict**: its machine was released during the read-back. Its episodes had taken 44 minutes, against 30 to 34 for earlier runs with these options, which is not explained |

The five have two causes, and all came while the whole registry was down. Four appends to one stream ran out of time after a conditional truncation had been answered with a conflict, 7 ms before the registry was killed.
The answer [went out before the stream was open again](../bugs/answered-while-closed.md), which needs the registry.
The fifth is the verdict's example: an HTTP append to a settled stream got "unknown" after 1.8 s. It began 0.2 s after the whole registry was killed, and waited at a node whose disk had just been replaced.
[The likely cause](../bugs/new-home-waits-for-the-registry.md) is older than this commit, and has been fixed since. Every other check held.
The author's seeds 701 and 702, one commit earlier, passed. So did simulator seeds 4,100,001 to 4,150,000, and all 48 planted bugs were caught.

## The check at eb6ff33

The check below, repeated after its one fix by another independent checker, on machines of the same sizes. Each run was made once, and the verdicts are in [fault-runs/eb6ff33/](fault-runs/eb6ff33).

| seed | `faults run --minutes 20` with | episodes | appends acknowledged | streams not read back whole | verdict |
|---|---|---|---|---|---|
| 438 | `--extended --rate 2000 --secure` | 65 | 3,015,078 | 3.4% | Passed |
| 21968 | nothing else | 58 | 2,585,812 | 1.1% | Passed |
| 52802 | `--extended --rate 2000` | 65 | 2,052,549 | 2.9% | Passed |

## The check at cf1b7e8

Made by someone who wrote neither the system nor the fault runs. Each run was made once, and the verdicts are in [fault-runs/cf1b7e8/](fault-runs/cf1b7e8).
Seed 438 had a virtual machine of 8 cores to itself. The others ran side by side on a machine of 32, each on 8 cores of its own.

| seed | `faults run --minutes 20` with | episodes | appends acknowledged | streams not read back whole | verdict |
|---|---|---|---|---|---|
| 438 | `--extended --rate 2000 --secure` | 65 | 2,707,688 | 4.8% | **Failed**: LOSS 276 times, in one recovery |
| 509 | nothing else | 52 | 2,593,775 | 7.3% | Passed |
| 526 | `--extended --rate 2000` | 65 | 2,363,501 | 5.3% | Passed |
| 547 | `--secure --rate 2000` | 52 | 1,839,015 | 3.6% | Passed |

In seed 438, [streams that had been recovered with no events could not be recovered again](../bugs/recovered-empty-and-lost-again.md). No kept event was lost. That is fixed in eb6ff33.

### The promises, and what holds them

The checkers were read, to see that they do what the documents say.

| promise | check of the record | what it does not cover |
|---|---|---|
| A fault costs time, never a right answer | All below, under 40 kinds of episode; RECOVERY | Registry members are paused, never cut from each other. No flush fails. Most kinds are played once in a run |
| P1; confirmed data is never lost | `Sequence`, `AppendChecks`, the read-back; LOSS | **The flush**, since a kill keeps the page cache. Streams that end as lost are checked only until then. A slightly old disk is excused at factor 1 |
| Data that cannot be replaced is never lost | LOSS and P1, after salvage from set-aside and removed disks | `--on-damage`, `--empty-on`, `--trust-this-directory` |
| P2 | `ReadChecks`, `Sequence`, `Payloads` | Events' times; reads that reach a limit in bytes |
| P3 | `AppendChecks`, `Sequence` | gRPC's "stream exists" |
| P4 | `StreamCheck.checkDelay`; two configurations would clash in `Sequence` | The 2 s are timed only in calm spans, about 16 s of a run, and never during a fault |
| P5; an old or empty disk catches up first | A new id is demanded, and episodes make an early vote lose data | Votes are seen only by their effects. A whole registry that is old |
| P6 | `Sequence`, `AppendChecks`: retries up to 108 s later | Unconditional retries while any clock is wrong; the last 12 s of the 2 minutes; appends that share only some ids |
| P7 | `TailChecks` | Silence under 90 s, except on settled streams; why a tail ended with an error |
| P8 | `RetentionChecks`, `Floor`, in extended runs | Ages while a clock is wrong; a stream with deletions after its history has forked; the freeing of space |
| Nothing waits for a minority, or the registry | AVAILABILITY: 5 s, for settled streams at factor 3 | Slow disks, splits and overlapping faults are not timed, nor requests that began before a fault. Failovers with the registry down |
| safe, proven | A survey with the node out; "safe" is timed too | The count of unreplicated streams; the command's exit code |
| healthy | The same, timed | The run works health out from the status's parts, and ignores lost streams. The flag and the metric themselves are not read |
| done | `Waves.checkGoal`: 25 streams of each wave, and all of an upgrade or drain | Streams created during the wave |
| waiting, lost | `Survey`, in both directions | "Waiting" is tried once in a run, on 512 streams |
| Recomputable data is not waited for; there is slack | **Nothing** | |
| The bounds of limits.md | **Nothing**, but that a refused append is not stored | No run pushes at a bound. Four rows there name no test of their own |
| Under 10% of the streams go unread | RECORD | The run steers this, by destroying disks only while it stays under 8% |

One check was narrowed after it had failed a run (8758a14: the tail of a token that is revoked on purpose is no longer timed). That is sound: only those visitors' tails drop out, and the load's own are all still timed.

### Further checks from outside

Each was made once, on a small cluster, and each held.

| what | result |
|---|---|
| Three true power losses of one machine with three nodes and a registry of one, under load and in mid-wave, at factors 1 and 3 | All 44,304 acknowledged appends were whole and in place. A file that had not been flushed was gone each time. This does not test the loss of power at only some members |
| All three registry members put back to old disks, with the nodes running, and again with the nodes restarted | Leaders stopped and said why. Running nodes answered rightly, and restarted ones refused. On the newest disks every acknowledged append was there |
| The registry killed, and then a node | All 100 streams at factor 3, 14 of them led by that node, took an append within 0.4 s |
| A node paused for 15 s in mid-wave | The slowest of 422 HTTP appends was answered in 1.81 s. `healthy` and its metric were false meanwhile, and true after |
| Streams created during a wave | All 98 were at its factor when it was done |
| `safe-to-restart` | Its count of 51 unreplicated streams was right, and so were both exit codes |
| Oversized events, appends, request lines and prefixes, and a repeated key; 4,000 unfinished requests | 413 or 400, and nothing stored. 1,999 connections were kept, and all 40 appends of another caller succeeded |
| The eleven scripts that reproduce the faults found at 4a5402f, unchanged | All pass |

Not checked here: the simulator's seeds, the planted bugs, seeds 22, 61, 63, 64 and 65, and the other bounds of limits.md.

## Runs between 484dc1f and 10ec784

These verdicts were read as the runs ended, but **their files were lost with the machine that held them**, so only the outcomes are given. The local runs each had a virtual machine of 8 cores.
The five old seeds were run with their old options and their old episodes: `git restore --source=484dc1f fault-run cli/src/main/java/io/streamlift/cli/trial/FaultsCommand.java`.

| commit | run by | passed | failed |
|---|---|---|---|
| 484dc1f, old episodes | the author | 22, 61, 64 | **63 and 65**: RECOVERY, on [a slow `/healthz`](../bugs/healthy-before-it-is-fast.md#the-health-check-a-second-time) |
| 7190c08 | the author | 301, 302, 303 | |
| 7190c08 | an independent checker | 250, 417, 452, 463 | **438**: RECOVERY, the same. **451**: [the run's own reader hung](../fault-run-operator.md#my-own-mistakes) |
| 8ae4f36 | the checker | 453, 471 | |
| 10ec784, old episodes | the author | 22, 61, 63, 64, 65 | |
| 10ec784 | the checker | 250, 451 (true power loss), 552, 571 | |

Six more runs at 10ec784 (311, 312, 438, 509, 526 and 547) were cut off with that machine before any verdict had been seen.

## The check at e33e31b

The check below was repeated, as far as there was time, after two last fixes: of [a silent tail](../bugs/tail-left-on-a-promoted-owner.md) and of [a storm of connections](../bugs/restarted-into-a-crowd.md). Neither concerns seeds 61 and 63, which were not run again.
The checker and the sizes of the machines were the same. Each run was made once, and the verdicts are in [fault-runs/e33e31b/](fault-runs/e33e31b). **No run of this commit lasted 30 minutes.**

| seed | `faults run` with | appends acknowledged | verdict |
|---|---|---|---|
| 22 | `--minutes 20`: 72 episodes | 2,458,077 | **Failed**: AVAILABILITY 10 times, in one episode |
| 43 | `--minutes 20`: 72 episodes | 2,419,240 | Passed |
| 64 | `--extended --rate 2000 --secure --minutes 20`: 63 episodes | 1,780,366 | **Failed**: P8 twice |
| 65 | `--extended --rate 2000 --minutes 20`: 84 episodes | 1,826,819 | **Failed**: P8 once |
| 68 | `--extended --rate 2000 --minutes 6 --connect`, secured, and the same 7 true power losses | 476,506 | Passed |

- **Seed 22**: a node was cut off 19 s after a restart of everything, and 3 s after the cluster was reported healthy. Ten requests to three streams took up to 5.5 s, and the median of the next second was 2.5 s.
  This is the [slowness](../bugs/healthy-before-it-is-fast.md) on which that seed failed at 4e15bab. It passed at 1dc18a0, on another machine. One run cannot say whether the last fixes or chance made the difference.
- **Seeds 64 and 65**: the same flaw in the check as in seed 61. Reads or answers kept exactly the last 6 events while a change to a count of 6 was open. It was answered "deleted", since a deletion for good followed, so the check
  does not count it as a cause. Such a change should count as one that ended unknown. The check has not been replaced, so these runs stay failed.

Waves were running at each power loss. Before the loss of one node 499 streams were in mid-move, before that of three 53, and before one loss of everything 410. The cluster was healthy again after 9 to 26 s.

## The check at 1dc18a0

Run by someone who wrote neither the system nor the fault runs. Each run was made once, and all are listed. Each local run had a virtual machine of 8 cores and 32 GiB to itself (AMD EPYC), and saturated it.
Each run with power loss had five servers of 2 cores and 8 GiB, three of them with a registry member, and a client of 8 cores. The verdicts are in [fault-runs/1dc18a0/](fault-runs/1dc18a0), but for that of seed 108, which was read and not saved.

| seed | `faults run` with | appends acknowledged | verdict |
|---|---|---|---|
| 22 | nothing else: 30 minutes, 119 episodes | 3,697,694 | Passed |
| 43 | nothing else: 30 minutes, 122 episodes | 3,658,832 | Passed |
| 61 | `--extended --rate 2000`: 30 minutes, 123 episodes | 2,773,763 | **Failed**: P8 once |
| 62 | `--extended --rate 2000 --secure`: 30 minutes, 99 episodes | 2,674,541 | Passed |
| 63 | `--extended --rate 2000`: 30 minutes, 122 episodes | 2,808,581 | **Failed**: AVAILABILITY 37 times |
| 66 | `--extended --rate 2000 --minutes 6 --connect`, and 7 true power losses | 491,011 | Passed |
| 67 | the same, secured | 474,427 | Passed |
| 107 | `--extended --minutes 1.5 --episodes pause_node,partition_node,kill_registry` | 239,021 | Passed |
| 108 | the same | 255,173 | Passed |
| 110 | `--extended --minutes 1.5 --episodes pause_node,kill_registry` | 255,669 | Passed |
| 111 | `--extended --secure --rate 2000 --minutes 1`: every episode, 9 minutes | 743,791 | Passed |
| 116 | `--extended --rate 2000 --minutes 1`: every episode, 9 minutes | 769,345 | Passed |

- **Seed 63**, 36 times in one episode: streams at factor 3 served nothing for the 7.8 s that one node was cut off, 6.5 s after another had restarted from a crash. [It is not fixed](../bugs/proven-before-every-replica-is.md).
  Once more, a conditional deletion got a prompt "unknown" as a node was killed, since the stream had grown past its position. The client means to say that, and the check allows it only of appends.
- **Seed 61**: a read began at position 18, and the check found no change that could have taken the first 18 events. A deletion of all events was open just then, since before the stream ended at 18. It was answered "deleted", since a deletion
  for good followed, and the check takes that answer to mean that it did nothing. So the check is very likely wrong, though the record cannot prove that this call took them. It has not been replaced.

Seeds 107 to 116 had [failed before](#the-first-extended-runs), and have the options that they had then. The episodes have changed since, and [two checks were replaced](../fault-runs.md#review-at-1dc18a0).

Waves were running at all 14 power losses. Each pair of figures is for seeds 66 and 67, and the times include 4 s with the power off.

| what lost power | streams in mid-move, at the last look | healthy again after |
|---|---|---|
| one node | 181, 124 | 9 s, 12 s |
| one node and its registry member | 2, 5 | 9 s, 16 s |
| everything | 15, 4 | 26 s, 25 s |
| three nodes at once: whole quorums | 114, 5 | 20 s, 17 s |
| everything | 88, 187 | |
| everything again 12 s later, while it was starting | not known | 24 s, 36 s |
| two nodes and the registry's majority | 229, 803 | 12 s, 26 s |

## The first extended runs

By the author of `--extended`, who had not read the implementation, on virtual machines of 8 cores, while the run itself was still being written. Every run is listed.
The machines were saturated for much of the time. None ran for 30 minutes. All are `faults run --extended`, and the letters are explained below.

| seed | commit | further options | appends acknowledged | verdict |
|---|---|---|---|---|
| 101 | 7f9ca12 | `--minutes 0.5 --episodes calm,kill_node,kill_registry` | 264,056 | **Failed**: A 13 times |
| 102 | 7f9ca12 | `--secure --minutes 0.5 --episodes calm,kill_node` | 181,170 | **Failed**: A 6 times |
| 103 | 7f9ca12 | `--minutes 3 --episodes calm,kill_node,kill_registry,pause_node,cut_from_registry` | 459,543 | **Failed**: A 4 times |
| 104 | 8fa0d8b | `--rate 1500 --minutes 0.5 --episodes kill_node,kill_registry` | 81,398 | **Failed**: A once |
| 105 | 62963c3 | `--rate 1500 --minutes 2.5 --episodes kill_node` | 180,170 | Passed |
| 106 | 8fa0d8b | `--minutes 0.5 --episodes pause_node,partition_node` | 100,781 | **Failed**: A 4 times |
| 107 | 8fa0d8b | `--minutes 1.5 --episodes pause_node,partition_node,kill_registry` | 269,205 | **Failed**: A 5 times, B, C once |
| 108 | 8fa0d8b | the same | 230,613 | **Failed**: A once, B, D once |
| 109 | 62963c3 | `--rate 1500 --minutes 1.5 --episodes kill_node` | 112,017 | **Failed**: A 3 times, B |
| 110 | e48662c | `--minutes 1.5 --episodes pause_node,kill_registry` | 244,483 | **Failed**: A once, B, E once |
| 111 | e48662c | `--secure --rate 2000 --minutes 1`: every episode, 10 minutes | 920,989 | **Failed**: A 28 times, F 3 times, G once |
| 112 | e48662c | `--rate 2000 --minutes 1`: every episode, 7 minutes | 649,668 | **Failed**: A 8 times, B |
| 113 | 62963c3 | `--rate 800 --streams 2000 --minutes 3 --episodes pause_node` | 121,579 | **Failed**: A once, B |
| 114 | 18432f3 | `--rate 1000 --minutes 2.5 --connect`, secured; five nodes and the registry on one other machine, which truly lost power once | 108,842 | Passed |
| 115 | 62963c3 | `--rate 800 --streams 2000 --minutes 2.5 --episodes pause_node`, with the episodes as they now are | 102,054 | **Failed**: A once, B, and twice the fault that was known then: **a conditional deletion took acknowledged appends** |
| 115 | 1533e38 | the same, after the fixes | 100,540 | Passed |
| 107 | 1533e38 | as above, after the fixes, and with the replaced checks and the present episodes | 232,033 | Passed |
| 116 | 1533e38 | `--rate 2000 --minutes 1`: every episode, 10 minutes | 895,671 | **Failed**: P8 6 times. Both examples look like E |
| 1 | 1533e38 | `--secure --untimed --nodes 4 --streams 100 --rate 100 --minutes 0 --episodes kill_registry_leader`, on 2 cores, in 175 s | 16,294 | Passed |
| 1 | 1533e38 | the same with `pause_registry_leader`, which is what `bin/test` runs, on 2 cores, in 134 s | 10,449 | Passed |

The counts of A are those of P2, of which only the verdicts' examples were read. B had no check before seed 107; the records of 101, 103, 104 and 105 show it too.

| | what was found | what became of it |
|---|---|---|
| A | P2: [a gRPC read had a gap in it](../bugs/grpc-read-with-a-gap.md), when a deletion or a limit overtook it. | Fixed in 70f2d03 |
| B | [A node wrote HTTP/2 frames inside another frame](../bugs/frames-inside-a-frame.md), which killed every call on the connection. | Fixed in 18432f3 |
| C | AVAILABILITY: a stream took no appends while the registry was down, since a conditional deletion was out as it failed. | Stays, as a [limit](../../docs/guide/retention.md#limits). The check was replaced |
| D | P8: after a deletion for good, the retry of an old append got its first answer instead of "deleted". | The claim was corrected. The check was replaced |
| E | P8: the answer to a new limit said that two events had gone, as the old age had it, and the next read showed them. | Fixed in fce32a2 |
| F | ACCESS: the Java client's `delete()`, with a token that may only read, succeeded on a stream that did not exist yet, and said "lost" of lost ones. Nothing was deleted. | Fixed in fce32a2 |
| G | AVAILABILITY: with the registry down, one HTTP append to a settled stream timed out after 1.8 s and was not stored, 9 s after a node's restart, at a load of about 40. | **Open**, and not explained |

## The check at 4e15bab

Run by someone who wrote neither the system nor the fault runs, on machines of the sizes given in the sections below. Each run was made once, and all
are listed. The verdicts are in [fault-runs/final/](fault-runs/final).

| seed | run | appends acknowledged | verdict |
|---|---|---|---|
| 21 | 30 minutes, 84 episodes | 3,465,197 | Passed |
| 22 | 30 minutes, 109 episodes | 3,628,228 | **Failed**: AVAILABILITY 11 times, in one episode |
| 41 | 30 minutes, 76 episodes | 3,523,539 | Passed |
| 42 | 30 minutes, 68 episodes | 3,558,816 | Passed |
| 43 | 30 minutes, stopped by its failure after 12 | 1,393,275 | **Failed**: AVAILABILITY 37 times, in one episode, and RECOVERY |
| 44 | 30 minutes, 109 episodes | 3,610,422 | Passed |
| 36 | 5 minutes of `kill_registry,kill_everything` | 466,638 | Passed |
| 37 | the same | 525,668 | Passed |
| 23 | 8 true power losses: one machine twice, two once, three twice, all five three times | 467,527 | Passed |
| 24 | 7 true power losses: all five five times, once while starting and once on disks capped at 100 operations a second; three while split; two during a one-way partition | 447,347 | Passed |
| 25 | 7 true power losses: one machine twice, two once, three once, all five three times | 637,071 | Passed |

- AVAILABILITY: in both runs the episode was the one after `kill_everything`, 23 and 28 s after the restart. Requests were answered rightly, but after up to 5.5 and 7.9 s. RECOVERY: one probe of `/healthz`
  failed, 23 s after another such restart, when all had just answered. [The causes were found later](../bugs/healthy-before-it-is-fast.md).
- Neither of the two bugs of the check before showed again.
- Waves were running at 19 of the 22 power losses. At the last look before 14 of them, 12 to 386 streams were in mid-move: these include losses of one machine, of three and of all five.
- After a loss of all five machines the cluster was healthy again in 23 to 33 s, with the power off for 3 to 7 s of that.
- The fault runs delete nothing, so P8 was checked beside seed 25 by a short HTTP script, which is not kept here. On 356 streams with one writer each, under waves of their own, it made
  6,522 truncations, 2,238 deletions and 4,285 changes of a count. Each of its 22,073 reads showed exactly the events that should have been left.
- The same check ran [100,000 seeds of the simulator, the planted bugs and the models](../../testing/sim/README.md#results), and [reviewed the tests that had been replaced](../fault-runs.md#review-of-the-tests-that-were-replaced-later).

## After the restart was made faster

By the author of [the fixes](../bugs/healthy-before-it-is-fast.md), on two machines of 8 cores. Every run that reached a verdict is listed, in order. The long ones are at f011a77, and their verdicts are in
[fault-runs/restart/](fault-runs/restart). The short ones have seed 43, and last about a minute: `kill_everything`, in the first four rows with `one_way_links`.

| code | run | verdict |
|---|---|---|
| 62963c3 | two short | Passed, though as slow as in the runs that failed |
| The same, with the compiler's priority lowered from outside | two short | Their timings were read, and their verdicts were not |
| All fixes but that of `/healthz` | one short | Passed |
| The same, under a profiler | one short | Passed |
| The same | two short | One passed. One **failed** RECOVERY just as seed 43 had, with probes of up to 1.6 s |
| All fixes | two short | Passed |
| f011a77 | **seed 22**, 30 minutes, 105 episodes, 3,581,420 appends acknowledged | **Passed** |
| f011a77 | **seed 43**, 30 minutes, 117 episodes, 3,639,672 appends acknowledged | **Passed** |

The long runs restarted everything ten times. All nodes served after 8 to 12 s, the p99 of settled streams was under 2 s after 9 to 21 s, and the next episode began after 15 to 30 s, always at least 3 s later than that.
The slowest such request that began in that episode's first two seconds took 2.4 s, of the 5 allowed.

## After the registry's restarts were redone

`faults run --minutes 8`, by the author of the change, on 20 cores that were shared with much other work.

| seed | code | load average | verdict |
|---|---|---|---|
| 21 | just before 000798d | up to 170 | Passed, with 1,255,642 appends acknowledged |
| 22 | the same | up to 170 | **Failed**: RECOVERY, in its first episode, an old disk on a node. No fault of the registry had been played. The node's log says that it served well before the check gave up. Not explained |
| 22 | e205d44 | about 60 | Passed, with 998,750 appends acknowledged. Nothing was changed on account of the failure above |

## After the first fixes, at b37f489

`faults run --minutes 8`, both at once on one 32-core machine that was also running `bin/test`, by the author of the fixes.

| seed | verdict |
|---|---|
| 21 | Passed, with 1,002,793 appends acknowledged. A registry member was left behind once, and joined again. |
| 22 | **Did not recover**: after six minutes [a registry member could not rejoin](../bugs/registry-member-deaf-after-cold-start.md). The run was cut off at 11 minutes, with no verdict. |

## The repeated check, at 52950a3

Run by someone who wrote neither the system nor the fault runs, on machines of the sizes given in the sections below.

| seed | run | appends acknowledged | verdict |
|---|---|---|---|
| 21 | 30 minutes, stopped by its failure after 8 | 1,010,078 | **Failed**: RECOVERY and AVAILABILITY |
| 22 | 30 minutes, stopped by its failure after 7 | 858,168 | **Failed**: RECOVERY |
| 36 | 5 minutes of `kill_registry,kill_everything` | 503,338 | **Failed**: AVAILABILITY |
| 37 | the same | 507,256 | **Failed**: AVAILABILITY twice |
| 23 | 8 true power losses: one machine twice, two once, three twice, all five three times | 523,080 | Passed |
| 24 | 5 true power losses of all five | 485,648 | Passed |

- RECOVERY: [a registry member stayed out after a cold start](../bugs/registry-member-deaf-after-cold-start.md). It did so in seed 24 too,
  until the next power loss. That run passed only because `--connect` checks health at the end.
- AVAILABILITY: [an append took 9 s while the registry was down](../bugs/late-answer-without-registry.md).
- Waves were running at every power loss, with up to 723 streams in mid-move at the last look; in five of the 13, fewer than ten.
- After a loss of all five machines the cluster was healthy again in 23 to 41 s, leaving aside that member. Seeds 13 and 14 took 12 to 23 s.
  The machines were others, and the difference is not explained.
- The first start of seed 22 ended before any load: a node's port was taken, on a machine that gives outgoing connections the same range.
  Seeds 21 and 22 then ran with their ports reserved. Seeds 36 and 37 had Ratis's logging on.

## Real processes on one machine

Virtual machines of 8 cores and 32 GiB, with six nodes, three registry members and the clients on each:
`bin/streamlift faults run --seed N`.

| seed | commit | minutes | episodes | appends acknowledged | verdict |
|---|---|---|---|---|---|
| 1 | f230e45 | 30 | 120, of all kinds | 3,650,727 | Failed once on each of two wrong checks: lost streams "still moving", and a documented "unknown". Nothing else. |
| 2 | 04a9f87 | 30 | 102, of all kinds | 3,629,779 | **Passed** |
| 3 | 04a9f87 | 30 | 122, of all kinds | 3,652,224 | Failed once on the documented "unknown". The same record passes the corrected check. |
| 5 | 04a9f87 | 8 | 28 of the harshest, on five nodes | 992,222 | Passed |
| 6 | ce70549 | 12 | 35, mostly `slightly_old_disk` | 1,518,999 | Failed twice on the documented "unknown". The same record passes the corrected check. |
| 7 | 4c01f36 | 3 | 13 of `slightly_old_disk`; 8 passed for good disks | 395,188 | Passed |

These runs destroy a disk about every two minutes, so 30 to 41% of their streams end as lost at factor 1 or 2, as the limits allow.
Those are checked up to the loss, but cannot be read back. A 30-minute record takes 234 MiB, and is checked in 33 s with a 512 MiB heap.

The short run of `bin/test` passed on three machines of 2 cores, in 75 to 115 s, and so did 19 kills of everything. Beside 12 busy loops
it still passed. Beside 30, restarts took over a minute each and four waves outlasted the 6-minute limit. Once, on two cores of a machine
at a load of 90, the registry had two voters but no leader for 70 s, until the run was abandoned. That has not been reproduced or explained.

## True power loss

Five server machines (2 cores, 8 GiB), each with a node and three of them with a registry member, and a client machine (4 cores) that
ran `faults run --connect`. A power loss kills every process without closing its connections, and drops every write that was not
flushed. Nothing is excused in these runs, at any factor.

| seed | commit | power losses | appends acknowledged | lost | verdict |
|---|---|---|---|---|---|
| 11 | f230e45 | 2 of one machine, 3 of all | 273,770 | 0 | Failed: 17 SSE readers had no idle timeout, and waited on dead connections |
| 13 | af23496 | 7, below | 603,661 | 0 | **Passed** |
| 14 | af23496 | 7, below | 571,303 | 0 | **Passed** |

| seed | at | what lost power | waves running | streams in mid-move, at the last look | healthy again after |
|---|---|---|---|---|---|
| 13 | 19 s | one node | 3 | 15 | 8 s |
| 13 | 49 s | one node and its registry member | 1 | 0 | 11 s |
| 13 | 84 s | three nodes at once: whole quorums | 6 | 712 | 10 s |
| 13 | 124 s | everything | 6 | 583 | 16 s |
| 13 | 174 s | three nodes at once | 4 | 2 | 14 s |
| 13 | 214 s | two nodes and the registry's majority | 4 | 463 | 14 s |
| 13 | 259 s | everything | 1 | 0 | 15 s |
| 14 | 26 s | one node and its member, silently | 5 | 204 | 16 s |
| 14 | 64 s | three nodes, while split from the other two | 5 | 607 | 12 s |
| 14 | 105 s | everything | 6 | 610 | |
| 14 | 113 s | everything, while it was starting | 6 | not known | 12 s |
| 14 | 129 s | everything, just after it had recovered | 6 | 445 | 13 s |
| 14 | 198 s | everything, on disks capped at 100 operations a second | 6 | 598 | 23 s |
| 14 | 261 s | two nodes and the registry's majority, during a one-way partition | 4 | 377 | 15 s |

The last column includes 2 to 8 s with the power off.

## The runs can fail

| what was broken on purpose | what the run said |
|---|---|
| `fsync` made to do nothing on the nodes, then one power loss of everything | LOSS 31,521 times, and RECOVERY |
| planted bug `read-without-round` | P1, P2 and P3 |
| planted bug `ids-forgotten-on-failover` | P6 84,787 times, and P1, P2 and P3 |
| planted bug `old-disk-votes` | PROCESSES: nodes stopped themselves. Ended before its verdict |
| planted bug `old-disk-admitted` | RECOVERY: nodes stopped themselves. Ended before its verdict |

The patches were applied unread, to ce70549, each for a run of 2.5 minutes with episodes chosen to suit its name.
