# The promise check in lanes

## The problem

The check played 186 episodes in turn, which took three hours, so it was never run whole on a release. It also counted every known issue as a broken promise, so it always exited with 1, and a new failure could hide among the late answers of 12, 34 and 164. It was to run whole in 40 minutes on 32 cores, and to be able to pass.

## Dividing the work

| option | time on 32 cores | why not |
|---|---|---|
| `--part`, as it was: five parts of six cores, dealt by count | 36 minutes if the parts came out equal | They do not, and 68 episodes kept an idle cluster of eight servers beside their own. |
| Six equal lanes of five cores, from one queue | About 37 minutes | A quarter of the time goes to episodes that mostly sleep. |
| Eight lanes of four cores | About 30 minutes, if episodes took no longer | The loaded cluster keeps four cores 97% busy. |
| A pool that gives each episode the cores that it asks for | About the same as the next | Small episodes would split the cores that a large one waits for, so it needs a scheduler. |
| **Five lanes of five or six cores, and two of three for light episodes** | 34 to 37 minutes | |

Those times are sums of the episodes' times, and none was measured on 32 cores. Lanes of one core were tried, and are useless. Six servers took 80 s to start on one, so a server costs about 13 s of processor time before it serves.

A lane runs each standalone episode in a process of its own, so nothing outlives it. A loaded cluster takes no new episode after ten minutes. Its hot stream and its record grow all the time, and an earlier run's waves had failed to end on a stream of 518,000 events. Each new cluster costs about a minute and a half: 35 to 45 s to start and fill, and 50 s to read back and judge. `--minutes` still plays on one cluster for as long as it is told.

Half of the judging went to summing the clients' stalls anew for each slow request. That is now a look-up, and 320,000 entries take 15 s on a busy core.

## Known issues

A list of promises that may break would have hidden the next bug in each. So a case names the failure, and conditions that the record must show: when each node started, which links were filtered, and how idle the lane's cores were in each second. The conditions are those of the entry in the manual. No case covers a loss or a wrong answer.

The weak point is saturation. A loaded lane is often saturated, so a slow failover within 30 s of some node's start passes as known. The report counts such cases, and larger lanes have fewer.

After a kill of all eight servers, on five cores that builds shared, twelve waves took over a minute, and the cluster was unhealthy after 90 s. The check used to cancel such a wave and give such a cluster up, so it could not tell slow from stuck. It now watches both for four minutes, and only slow is known.

A repeat of episodes that could not be set up was considered, and refused, since "a wave did not end" may be the product's fault. Only four set-ups that depend on luck are dealt a second time, such as a false vouch that lost nothing.

## What the product's changes had outdated

- A cluster with a half-restored stream is no longer healthy. Four episodes waited a minute for nothing, and one would have reported promise 31.
- A long stream that is being written now takes up to two minutes to move, and the check allows a wave one. Its waves of such streams have a deadline of 25 s now, so that the limit could stay. So the check no longer moves them at the default pace. This was found by reading, and not by a failure.

## Mistakes on the way

- A wave's task missed its cancellation, as Python 3.11's `wait_for` allows, and asked the next cluster for its wave. Tasks are now cancelled until they have ended.
- A new judge wanted the feed's `recovered` to name exactly the first position that changed. The cut may be lower, so it now applies the items as a handler would, and compares the result.
- On saturated cores a killed node lasted for up to 9 s, probably because its compiler's threads have a low priority. The check now raises the priority of a process that it has killed.
- The demo was made an episode, and taken out again. It needs a lane to itself for minutes, and `InstallationTest` runs it.

## What was played

**No whole run was made, and never more than three lanes ran at once.** Of 198 episodes, 103 were played, with seeds 11 to 19, on builds from the middle of the changes for this release. `seconds.txt` has a tilde at each of the others.

| kind | played | their minutes | minutes guessed for them beforehand |
|---|---|---|---|
| Standalone | 58 of 79 | 87 | 80 |
| Loaded | 45 of 119 | 34 | 32 |

They ran on one to five cores of a busy machine. None showed a loss or a wrong answer. One showed [a fault of placement](bugs/copies-go-to-a-disk-that-others-fill.md), and one the slow restart above. A run of 34 loaded episodes and one of 27 standalone ones exited with 0. The least tried are the loaded episodes that restart every server, reboot machines or swap disks.

The estimate plays the queue on paper, with the measured and the guessed times, 95 s for each loaded cluster and 4 s for each other sitting. It gives 34 minutes, or 37 if the loaded episodes that were not played take a third longer than guessed.
