# The last check of the bug round

A model that wrote none of the product ran each check once, on a 32-core virtual machine that other work shared. It changed no limit, timing, workload or seed. Every rerun is named below.

**This is a first version: the fault runs, the simulator's seeds and most of the promise check have not ended.**

## Results

| check | commit | seeds | cores | result |
|---|---|---|---|---|
| `bin/check-promises`, part 1 of 4 | ebf0b75f | 1000101 | 4 | **Failed** 12, 28, 30, 34 and 57. |
| `bin/planted-bugs` | ebf0b75f | from 1 | 4 to 9, shared | **Failed.** Of 84 bugs, 82 were noticed, one survived and one could not be hunted. |
| `testing/spec/check` | ebf0b75f | | 5, shared | Passed, 261 of 261. |
| The customer's reproductions | ebf0b75f | | 9, seven scripts at a time, with the two checks above at the lowest priority | 250 of 255 passed. None showed its bug, and **five gave no verdict**. |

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
