# The last check of the growth round

A model that wrote none of the product ran each check once, on a 32-core virtual machine that other work shared. It changed no limit, timing or seed. Every replay is named below.

**No run showed a lost or altered event. But only the first promise check, the models and the planted bugs were run whole**, since the cores did not suffice. The checks found a link that never came back and a node that halted, and both are fixed. One seed still fails. The last change to the product is 022472377.

## Results

| check | commit | seeds | cores | result |
|---|---|---|---|---|
| `bin/check-promises`, whole: 179 episodes in four parts | 4a9c1e128 | 1100101 | 5 each | **Broke** 12, 28, 34, 40, 51, 57, 69, 101 and 164. It also printed 2, 25, 149 and 150, by its own mistakes. |
| `faults run --extended --secure --rate 2000`, 26 episodes | e8cada800 | 1100201 | 10 | **Failed** RECOVERY in its eighth episode. |
| The same, with 20 episodes that had not been played | e8cada800 | 1100202 | 10 | **Failed** RECOVERY in its sixth. |
| The same, the whole deck | 5f3b2447a | 1100203 | 10 | **No verdict.** It was stopped in its ninth episode, with no expectation unmet, since it would have taken two hours. |
| The same, 20 other kinds of episode | e991628cd | 1100204 | 10 | **Failed** BACKUP, by the test's mistake. All else held, with 1.9 million acknowledged appends. |
| The same without `--extended`, four kinds that harm a disk | e991628cd | 1100205 | 10 | Passed. |
| `bin/check-promises`, 46 episodes in two parts | 5ead2e4e8 | 1100102 | 5 each | **Broke** 12, 27, 29, 34, 35, 40, 57, 101 and 164, and nodes halted eight times. It also printed 6 and 25, by its own mistake. |
| `bin/check-promises`, 39 episodes in four parts | 022472377 | 1100103 | 5 or 6 each | **Broke** 12, 34 and 164, with 80 late answers. No node halted. |
| The simulator | 5ead2e4e8 | 1100001 to 1101000 | idle time | **Seed 1100725 failed.** |
| | 022472377 | 1101001 to 1105000 | idle time | **Seed 1101177 failed.** |
| `bin/planted-bugs`, in batches | 9877fd07f | from 1 | idle time | **Failed.** Of 121 bugs, 119 were noticed, one survived and one could not be hunted. |
| Those two, with their patches mended | 022472377 | from 1 | idle time | Passed. |
| `testing/spec/check` | 4a9c1e128 | | idle time | Passed, 404 of 404. |
| The mirror's model, the only one that changed | 5ead2e4e8 | | idle time | Passed, 7 of 7. |
| The customer's reproductions | d6f86414c, e8cada800 | | 10 | **Only 38 of 267 ran.** None showed its bug, and one gave no verdict. |

## What did not run

- A whole fault run. Each lost disk costs an extended run a wait of up to four minutes in `stream recover`, and the deck has about twenty. `empty_disk` and `unmounted_volume` were never played. `clock_steps`, `old_disk`, `restart_after_crash`, `flipped_bits` and `replace_disk` were played only in the run that has no verdict.
- A fault run, or a rolling upgrade, on the last commit. The upgrade from 0.3.0 ran under load, with `cluster finalize`, on 4a9c1e128 and 5ead2e4e8. It lost nothing, and broke only the promises of time below.
- 15,000 of the 20,000 seeds, and 229 of the customer's reproductions.
- 147 of the promise check's 186 episodes on the last commit.
- An erasure in a stream with an age limit, through a mirror. No test has that.

## The link that never came back

In both runs a node was killed and restarted. It and one peer then stayed unreachable to each other until the run gave up, three minutes later. About 3,000 streams stayed degraded, and every other promise held.

The second time, a heap dump of the peer showed a link that was neither open nor failed, on its first attempt after the kill. A mock listener showed how. The dying process still accepts the connection, the TLS greeting fails and closes the channel, and setting a socket option then throws into a future that nobody reads. Only secured clusters had this fault.

## The other failures

| failure | cause | now |
|---|---|---|
| On 5ead2e4e8 nodes halted eight times, and seed 1100725 failed. | A refund made a wave's work negative in `WavePace`. | 022472377 fixes it, and the seed passes there. |
| **Seed 1101177** fails P9: a node is called proven while one of its replicas waits for two peers. | The replica had needed nobody until it voted to exclude an absent member, 0.6 ms before the checker asked it. So the wait comes from the exclusion, and not from the restart. The stream was empty. | **Open.** Whether the status or the check is wrong was not settled. |
| BACKUP: three long streams differed from their restored copies. | The test compared raw bytes. In a second backup and restore from the same disks, 211 of 66,757 events differed, each only in the bit that marks it as undated. A restore sets that by design. | The test masks that bit. With it masked all were equal. The run was not repeated. |
| The planted bug `deletes-without-closing` survived. | Its scenario no longer reaches it, probably because the other members now shut a late change out. | It names another scenario, and seed 15 catches it. |
| `unfinished-restore-takes-appends` could not be hunted. | Its scenario had come to take a seed. | It gives one, and is noticed. |
| `failed-flush-is-trusted-after-a-restart` gave no verdict. | The flush that it means to fail succeeded. | **Why was not found.** |
| A mirror made no sweep for two minutes after some faults. | It paused for nine times as long as the last sweep had taken, outages included. | Fixed before it was merged. |
| A subscriber of a standby created a stream there at factor 1, in spite of `--factor 3`. | Tails could create streams on a standby. | They no longer can. |

A planted bug with a scenario was given its seeds only if the scenario missed it. The unpatched tree passed the same scenarios and seeds.

## The later promise checks

On the last commit, 21, 37, 38, 40, 51, 132, 149, 157, 167, 169 and 170 held. The late answers that were examined all came in the first seconds of a cluster's load. 5ead2e4e8 lacks only the fix of `WavePace`, and 69 and 166 held there. These broke there:

| promise | cause |
|---|---|
| 27, and so 29, 35 and part of 57 | The halts. The check took those nodes for running. One halt held an episode up for twelve minutes, until its wave was cancelled by hand. |
| 40, 101 and more of 12 and 34 | They came in the rolling upgrade, while a second cluster of ten processes was started twice on the same cores to examine the backup. The wave named two slow nodes. Cold nodes add to that, and the two causes were not told apart. |
| The rest of 57 | In one part, cut-off nodes and the Node.js client, as below. The other part's cases were not traced. |
| 6, 25 and one case of 27 | The check. A mirror's episode broke off, since it chose more links to cut than the standby had. That is mended. Each of the two conflicts named an end 40 events beyond the known one, which fits an append that was never recorded. |

## The promises that broke at 4a9c1e128

The four parts made 3.4 million attempts to append on their main clusters. Each part kept its five cores about 85% busy, and the README asks for six. Builds and other trials shared some of them for a few minutes. Promises 21, 37, 132 and 157, the flooding token, held.

| promise | what happened | cause |
|---|---|---|
| 12, 34, 164 | 905 of 1.3 million HTTP answers took 2.3 to 4.2 s. | Cold nodes on busy cores. Each case came within 25 s of a node's start, or in the first seconds of a cluster's load. A fresh node spent 354 ms of processor time on its first gRPC append, on a loop that HTTP shares, and 12 ms on its second. |
| 101 | Seven requests were late or refused in the first seconds of an upgrade's cluster. | The same. They came before any node was upgraded. |
| 28 | One read was refused, 17 s after all nodes had returned from a power cut. | The same. The median request took 0.3 s just then. |
| 57 | Running nodes ended about 1,550 gRPC calls. | All but 35 were a cut-off node's documented UNAVAILABLE. The rest are explained below. |
| 40 | A copy of 16 MiB did not end in 25 s while its stream was truncated three times a second. | The product. In turn on one loaded cluster, it took 24.8 and 25.7 s with truncations, and 6.9 and 10.8 s without. A move rested after each attempt that a truncation ended, which has been changed. |
| 40 | A wave had not ended 60 s after a kill of everything. | The nodes took 25 s to serve, and a hot stream of 518,000 events was then half to two thirds copied. The wave was advancing. |
| 51 | An event that was held up on its way expired late. | A known issue at that commit, which has [since been fixed](held-up-events.md). |
| 69 | A leader that lost 15% of its packets kept its stream for 30 s. | Inferred from the code: a node counts as lossy only beside peers whose loops have not been late for ten seconds, and the cores were full. A replay on a quieter cluster held. |

**The subscriptions that were dropped after a heal are the Node.js client's doing.** A cut-off node sends GOAWAY. Node.js cancels every later ping on that connection, and grpc-js takes the failure of its next keepalive ping for a dead connection. So it ends all calls there, up to 10 s later. A mock server showed it: the call was dropped with both GOAWAY and keepalive, and with neither alone.

### The check's own mistakes

| printed | cause | change |
|---|---|---|
| 149, a message twice | Its pattern `m1m` also matched the checkpoint `eYYJZm1mQ…`. The stream, read afterwards, had each message once. | The pattern includes the quotes. |
| `flood_of_bytes` broke off | A node wrote more than the room that the episode was about to leave it, so the mount was refused. | It is tried again. |
| 25, a forgotten wave; and so 2 and 150 | That episode's operator lived on, and asked the next cluster at the same addresses for its wave, before that cluster had any. A loss is held against every earlier fault. | The operator ends with its episode. |

`slow_leader` could not be set up, since the stream's first member did not come to lead it. So 38 was not exercised.

## Changes to the check

It has six more promises, 165 to 170: the rebuild, buckets, maintenance, the TypeScript client and the mirror. Seven new episodes exercise them, and bad frames at a full native port.

Before they were merged, the mirror's three episodes held, on a build whose pause between sweeps had been taken out. By hand, a standby was also backed up, promoted, mirrored again and promoted again, and tails resumed rightly.

One mistake of the check is still there. When an episode breaks off, its tasks can outlive their cluster and ask the next one, and its unanswered appends are not recorded. Do not trust a verdict that follows "could not be played" without reading it.

## A second reading of changed tests

Every test that lost lines after 4a9c1e128 was read. Those that are not named here are as strict.

| test | verdict |
|---|---|
| `WavePaceTest` | **Looser.** Lost time may be made up at 1.55 times the even pace, where it was 1.3, since the product's bound rose from 1.25 to 1.5. |
| `MirrorClustersTest` | **Looser.** It waits until the clusters are equal, and no longer asserts that the lag is true. Promise 169 does. |
| The mirror's storm | **Looser.** Its writer no longer erases in a stream with an age limit. |
| `KilledRestoreTest` | Stricter on the node's answer, but it no longer shows that the Java client passes the reason on. |
| `TokenLimitsTest` | It lets a stored append end "unknown". The rate and the refusals are held as strictly. |
| `RegistryLoss` | It leaves out a power cut that would make a copy of a disk newer than its inventory. `RebuildCommandsTest` asserts that refusal. |
