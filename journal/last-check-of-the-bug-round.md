# The last check of the bug round

A model that wrote none of the product ran each check once, on a 32-core virtual machine that other work shared. It changed no limit, timing or seed. Every rerun is named below.

**No run showed a lost or altered event. But the promise check failed, and neither it nor a fault run was played whole.** The last change to the product is 3fc85a06, which adds one rule about retirements to 43512cb1. Only its model ran here.

## Results

| check | commit | seeds | cores | result |
|---|---|---|---|---|
| `bin/check-promises`, part 1 of 4 | ebf0b75f | 1000101 | 4 | **Broke** 12, 28, 30, 34 and 57. |
| Part 2 of 4 | c732eb3e | 1000101 | 5 | **Broke** 6, 12, 28, 29, 34, 57 and 134. |
| Part 1 of 5 | 43512cb1 | 1000102 | 4, shared | **Broke** 12, 19, 28, 29, 30, 34, 40, 57 and 104. |
| Part 2 of 5 | 43512cb1 | 1000102 | 4, shared | **Broke** 12, 28, 34, 37 and 132. |
| Part 3 of 5 | 43512cb1 | 1000102 | 4, shared | **Broke** 12, 21, 28, 30, 34, 45, 57 and 119. |
| `faults run --extended`, the 32 kinds of episode that take no node's disk | a7243ff8 | 1000201 | 9 | Passed, in 25 minutes. |
| `faults run --extended --secure --rate 2000`, as in its README, six kinds that take one | 43512cb1 | 1000202 | 9 | Passed, in 19 minutes. |
| The simulator | a7243ff8 | 1000001 to 1008000 | 23, when idle | Passed. |
| | 43512cb1 | 1008001 to 1020000 | 23, when idle | **Seed 1017622 failed.** |
| `bin/planted-bugs` | ebf0b75f | from 1 | 4 to 9, shared | **Failed.** Of 84 bugs, 82 were noticed, one survived and one could not be hunted. |
| The two patches that then changed | a7243ff8 | from 1 | 23, when idle | Passed. |
| Those and two more | 43512cb1 | from 1 | 23, when idle | **Failed**, since that commit still names the renamed scenario. |
| `testing/spec/check` | ebf0b75f | | 5, shared | Passed, 261 of 261. |
| The eight new models | a7243ff8, 43512cb1 | | 23, when idle | Passed, 75 and 77 runs. |
| The model of vouches | 3fc85a06 | | 9 | Passed. |
| The customer's reproductions | ebf0b75f | | 9, shared, seven scripts at a time | 250 of 255 passed. None showed its bug, and **five gave no verdict**. |
| The README's two commands, in a fresh clone with Maven's cache filled | 33d61e63 | | 4 | Passed: the demo, and 2,976 tests with one skipped. |

## What did not run

- Parts 3 and 4 of seed 1000101, for lack of cores. Parts 4 and 5 of seed 1000102 were to start when their cores came free, and a mistake in the script that waited for that kept them from starting.
- The customer's reproductions on any commit after ebf0b75f. The same mistake kept classes L, S and W from running on 43512cb1.
- The fault run's `upgrade`, `cancelled_upgrade` and `retire_dead_node`. Every other kind ran once, plain or secured, where a whole deck has four of some.
- Any real process or simulator seed on 3fc85a06.

## The promises that broke

The parts of seed 1000102 shared their cores with other tests and with the simulator, and their clients stood still for up to 4 s. Those of seed 1000101 shared theirs with a build, a reproduction and planted bugs. A part needs about three cores, and its README asks for six. None was repeated.

| promise | what happened | cause |
|---|---|---|
| 40 | Six times, a wave had not ended 60 s after a kill of everything. In the two that were read, one stream at factor 1 was still moving, and one of those waves named a slow node. | **Not found.** Load is likely, but a regression is not ruled out. |
| 37, 132 | During a flood of gossip calls, a bystander's append got no answer for 10 s. | **Not found.** The simulator had ended by then. The same episode passed at ebf0b75f, so it may be a regression. |
| 21 | In `crash_beside_dead_peer_with_reboots`, two tails owed an event for over 3 s, just after the vouch. | **Not found.** Load is likely. |
| 45 | In `rolling_update`, one HTTP request was not served within 3 s. | **Not found.** Load is likely. |
| 119 | `node undrain` took the drain back, and then failed because a rebalance was still running. | The product reports a failure after it has made its change. |
| 19, 104 | Twice in a storm, a set of tails sent an `error` that named no stream. | Probably the check, which has no case for an error of the whole set. Its text was not recorded. |
| 12, 34 | 411 of about a million HTTP answers came late, mostly at cold starts and in storms. | A known issue, on saturated cores. |
| 28, 30 | They held only after a vouch. | Known issues. |
| 29 | A cluster of one node, and streams that needed a long absent node, waited for the registry. | Known issues. |
| 57 | Running nodes broke off gRPC calls. | A known issue of nodes that are cut off. Only one case was traced to its cut. |
| 6, 134 | Six first sets of metadata were recorded as conflicts with "no stream", which is what they had expected. | The check. It was first taken for a wrong answer, but the recorder turned the revision of a stream that has only limits into "none". With that corrected, no part of seed 1000102 broke them. |

**Seed 1017622** failed P4: "an append was not stored on disks that are only slow". That is the message of a [known issue](../docs/known-issues.md) under overload. Its trace was not read.

## The planted bugs

| bug | cause | now |
|---|---|---|
| `boot-hears-too-few-witnesses` survived its scenario and 1,000 seeds. | A newer rule in `Testimonies.missing` waits for the same witness, so the patch broke nothing that they reach. | The patch breaks both rules, and its scenario fails P2. A first guess, which loosened the count of doubtful witnesses instead, survived too. |
| `witness-counts-before-hand-back` could not be hunted. | Its scenario had been renamed, which `--check` does not notice. | It names the new one, which fails P2. |

The whole command was stopped after a few bugs for lack of cores, and the rest were hunted in three batches. A bug with a scenario was given its seeds only if the scenario missed it, which cannot change a verdict.

## The customer's reproductions

Each of the five was run again as a copy, to find the cause.

| script | why it gave no verdict | the copy |
|---|---|---|
| `restore-omits-an-emptied-stream` | **The product.** The last generation could not read a stream whose ten events had just been truncated. Once restored, it answered new appends without a position "unknown" for 235 s. No document named that case, and five of the seven answers falsely said that no leader was reached. | It repeats the append. The stream goes on at the right position with its limit, so the loss is gone. |
| `journal-is-never-reused-during-an-import` | Probably load. It needs 500 of its 2,000 attempts to be stored, and got 404. In the copy, prompt refusals used most of them up. | It only logs more, and passed: 813 were stored, and 472 MiB of journal were reused where 407 are needed. |
| `one-unreadable-sector-stops-the-node` | The script. Its library replaces `pread`, and the node looks up `preadv2` in the C library itself. | Replacing `preadv2` alone injected nothing. With the look-up replaced too, the unchanged script sees the sector mended and all 101 events served. |
| `move-beside-a-full-member-never-ends` | The script. Its set-up needs the full node to count shed events, and it counts none. | It prints the replicas instead, and the full one stood at 1 of 129 events. The stream then left both the drained and the full node. |
| `failed-backup-escapes-the-documented-alert` | The script. It reads a page that has moved. | With the new path it passes. `create` exits 4, and the page says to alert on any code but 0. |

## A second reading of changed tests

After 1f1a9d5d, the promise check, `witnesses.pml` and `RowsTest` did not change. So every line that they and `TailMemoryTest` have lost since 70ac8b2b was read.

| test | verdict |
|---|---|
| `witnesses.pml` | Stricter. No assertion changed, and it adds old witnesses and a second copy. Its vouch is narrower, as the product's is, and the old rule is a weakening that must fail. |
| `RowsTest` | The tails' events and their 20 ms are as strict. **It is looser in one case of four:** at 25 s and factor 3, one append need not be delivered by a row. That concerns cost, and no promise. |
| `TailMemoryTest` | It only adds to what 1f1a9d5d had. **One new case was then loosened**, to let a fast newcomer wait for one slow turn, which is [a fix's recorded cost](bugs/far-tail-waits-behind-slow-readers.md). |
| The promise check | Much stricter on the whole. **It is looser in two small ways.** "The registry has forgotten a stream" passes if the stream was only described in epoch 1, and none of its events was seen. A wave that sets an episode up may be ordered again for 20 s. |

These lost lines between ebf0b75f and 43512cb1. Changes that only follow a signature or move code are left out.

| test | verdict |
|---|---|
| The promise check's conflicts of metadata | It follows a new rule. It accepts such a conflict after any earlier change of limits, and does not compare the revision with a get's, so it could be stricter. |
| `tail_resumes_after_a_recovery` | As strict. It loses two events where it lost one, and asserts the same. |
| `TransportTest`, `FalseVouchTest` | As strict, or stricter. |
| `RestoreIssues`, deleted | It was expected to fail. `AfterRestoreTest` has its cases, with real processes. |
| `grpc-reads-end-idle-tails`, deleted | It was expected to fail. **Its successor in `TransportTest` is narrower:** it shows that pages are refused and their client stays, but has no real tails or gRPC readers. |
| `RetentionIssues` | Its case of a slow clock's import went with a fix, and came back when that was undone. |

## The bugs that are still open, worst first

This section is the developers'. [The known issues](../docs/known-issues.md) list all of them with their tests, and [the leads](leads-after-the-second-release.md) have what is only suspected.

1. Registry members that still run 70ac8b2b can elect one that it let diverge, which loses streams. No later build can prevent that.
2. After a false vouch, the only true copy is freed if repair replaces its node and the old disk's node is retired before it returns. A false vouch can also leave copies that differ.
3. A machine that is put back with its memory can forget what it acknowledged.
4. The Java client's conditional set of metadata can replace a limit that it has not seen, and so delete events: at a stream's first set, or across `cluster finalize`.
5. A truncation or an append that ended "unknown" can take effect late.
6. A retry can be stored beside its imported event, or create a deleted stream anew. A fix for each was built and undone.
7. A tail can resume unwarned after a restore that broke off, or be told "lost" falsely.
8. Streams, moves and the registry wait in the cases that the known issues name. Two of those, on narrow and on far paths, came with the last fixes.
9. The failures above whose causes were not found.

Two further ranges of seeds ran during the fixes: 910001 to 920000 on ebf0b75f, and 920001 to 925000 on a later commit. Seed 910653 led to [a fix](bugs/a-few-waiting-calls-are-refused.md). In 917185 and 920536 an append ended "unknown" during a wave on very slow disks, which is open.
