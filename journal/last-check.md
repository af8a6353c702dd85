# The last check, on real processes

It was made by someone who wrote none of the product. Each run was made once, and its verdict is in [runs/last-check](runs/last-check).

**No run lost, changed, reordered or repeated an acknowledged event. No long run passed, either.** One found a real outage, which was fixed. Most other failures are of promises about time.
The machine was overloaded throughout, and for much of the time its host stole 15 to 50% of the processors. So these runs cannot show that those promises hold.

## The runs

The rates were chosen beforehand, and are below the defaults: 1,500 requests a second in a fault run, and in a promise check 300, with 200 more to the hot stream.

| commit | run | acknowledged appends | verdict |
|---|---|--:|---|
| fd4fe197 | Fault run 8101, `--extended --secure`. It stopped itself after 25 of 65 episodes, in 38 minutes | 2,585,955 | **Failed**: RECOVERY twice, ACCESS once |
| f2503ab8 | Promise check 8201, all 128 episodes, in two parts | 742,800 | **Broken**: 12, 21, 28, 29, 34, 37, 40, 57. `slow_disk` could not be played |
| 0fcbdc04 | Fault run 8301, `--extended --secure`, mostly of episodes that 8101 had not reached. It stopped itself after 15 of 29, in 29 minutes | 1,889,379 | **Failed**: RECOVERY twice |
| 0fcbdc04 | Promise check 8302: 12 episodes in 15 plays, of cuts and of what had failed in 8201 | 76,260 | **Broken**: 12, 28, 29, 34, 57 |
| 0fcbdc04 | Fault run 8303, plain: 6 episodes in 19 plays, in 11 minutes | 634,476 | Passed |

0fcbdc04 has the product's final code. The two earlier commits do not.

**Not run, for want of cores:** a whole promise check on the final code, a second whole seed on any, and a plain fault run of 30 minutes. No fault run tried HEALTHY, or reached `stop_node`, `long_outage`, `clock_steps`,
`add_and_drain`, `unmounted_volume` or `rolling_registry_restart`. All of it should be run on an idle machine.

## Every failure

| run; promise | what happened | cause |
|---|---|---|
| 8201; 21, 28, 57 | In `one_way`, a node could make connections and took none. The replicated streams that it led served nobody for all 15 s. In a reproduction that lasted for as long as the fault, and the cluster was called healthy (45). | **The product.** Its peers answered on the [shared sockets](filling-a-batch.md) that it had dialled, so they took it for well. eaf99ac4 ended the sharing. The reproduction waited 22 and 26 s before that, and 1.0 s after. In 8302 the episode held three times. |
| 8101; RECOVERY | After everything had been killed, the nodes were never all ready at once for six minutes. Streams served meanwhile. | Mostly saturation. **One node is not explained.** It was ready in none of 507 statuses, even while no request was slow. It may have kept relapsing as slow, which takes 32 quiet seconds to end. One leaked call would look the same, and reading found none. A run that watched the metrics was ended by hand after six minutes, and did not show it again. |
| 8301; RECOVERY | Twice the nodes were not all ready within three minutes. | Probably saturation. Up to 48% and 33% of the time was stolen, and the second time run 8302 shared the nine cores. No node held a request once the load had ended, so none had leaked. |
| 8201, 8302; 12, 34 | 281 of 512,000 HTTP answers were late, and then 103 of 46,000, by a second or so in those that were looked at. Most came while processes started. | Saturation, and a known issue. |
| 8201, 8302; 28, 57 | 42 and 47 requests waited for up to 5.9 s, or failed, in `power_cut_that_two_do_not_survive`. **That is both of its plays.** | Probably the known issue of slow starts. Six processes had just started, a tenth to a fifth of the time was stolen, and the clients themselves stood still for 2 s. No control was run. |
| 8302; 29 | Five HTTP requests failed in `node_loses_registry`. | Probably saturation. It was the cluster's first minute, beside run 8301. |
| 8201; 37, 40 | No large append was acknowledged in a new cluster's first 3 s. A copy of a stream that was being truncated took over 25 s. | Saturation. Both held in a control that had priority on the same cores, and in 8302. |
| 8201; 57 | Six gRPC reads from a running node ended "unavailable". | Not known. That control was starving the run just then. |
| 8201; 29, 57 | A lone node, a long-absent peer and a stream in mid-deletion waited for the registry. | Documented carve-outs, which the check does not excuse. |
| 8101; ACCESS | One node had not turned a revoked token down after three minutes. | **The check.** The run kept that node stopped while a recovery waited its four minutes. A node's time now counts from when its port last refused a connection. Another tester found that as strict. The episode that showed it was not reached again. |
| 8201; the harness | `slow_disk` waited in vain for all streams to reach factor 3. | **The check**, by inference. An earlier episode can leave its stream at factor 1, and now raises it. |

## What was added to the check

Promises 87 to 92 already covered backups, exports, imports, limits by prefix and rolling upgrades. Sets of tails, heads and compression are now 93 to 95. Promises 69, 79, 82 and 84 got their first episodes, and so did rows and idle links.
All of those held in seed 8201. No episode judges 65, 73 or 77.

Two more attempts were made once, with scripts that were not kept. Both had late HTTP answers, and broke nothing else.

| attempt | result |
|---|---|
| fc342921 under load lost power in mid-wave, and started as fd4fe197, losing power twice more as it did. Long histories then moved through storms, a rolling upgrade, `cluster finalize` and a power cut just after it. | 64,170 acknowledged appends and 72 MB of history read back right. |
| A build that closes every link after 40 idle milliseconds went through seven episodes. | About 80 links were reopened each second. No peer was taken for down in a calm, and no descriptor leaked. |

## What we learnt

- **Nothing in `bin/test` noticed the outage.** It took a whole promise check, and none had been run since the sockets were shared.
- A whole extended fault run takes well over an hour because a recovery of streams with deletions waits for up to four minutes, and the run harms twenty disks. None has passed whole on the final code.
- "Backlogged" covers both a busy node and a slow one, and neither is logged. So the record of 8101 cannot tell which that node was.
