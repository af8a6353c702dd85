# The promise check: making it able to pass, and aiming it at two histories

## The problem

At 8f5231ee every full run of `bin/check-promises` had to fail. It called a right answer wrong, and it counted the waits that the guarantees call forced as broken promises. It also knew nothing of exclusions after a vouch, checked positions or unfinished restores. The author of this entry wrote none of the product.

## What the check now allows

| allowance | what it still catches |
|---|---|
| "Lost" for a tail that was given nothing, and began beyond the known end of a stream that a recovery named. | A tail at the end, one that had an event, a read, another stream, and a time before the recovery. |
| An operation that ended "unknown" takes effect late. | One that was refused, a truncation that takes more than it named, and one that follows an answered change. |
| The waits of "What must wait" (`waits.py`). | Each with one condition missing. The other streams must serve meanwhile, and the wait must end with its fault. |
| A wave is done without a stream that a recovery brought back between the wave's end and the check's read. | Another stream, and a recovery before or after. |

The last was not planned. The first run broke promise 41 thirteen times, and the record showed each stream lost until a recovery ended, in the one case traced 0.3 s before the read. The self-test has 32 new doctored records.
The narrowings of promises 9 and 83 changed only their words, since the load makes no such request.

Leaving the forced waits out of the episodes would have been simpler, but then nothing would show that they end. So an episode records what it had done, and one rule judges that.

## New episodes

A false vouch gives one position to two acknowledged events, which the checks of the record must call a fork. So these episodes have a small ledger of their own (`ledger.py`), which knows on which side of the vouch each answer came.

## What ran

Each line ran once, on five cores of a machine whose load average was 60 to 260. Up to two clusters shared those cores, except in the runs under the full load.

| build | episodes | result |
|---|---|---|
| df189d4f, full load | The 11 that the allowances touch | Promises 26 and 28 to 30 held. 41 failed by the check's error above, 21 by the late tail below, and 12 and 34 at the cluster's start. |
| Before and after the exclusions landed | 8 false vouches: the member that knew was dead, paused or cut off, at factors 3 and 5, with repair, and with power cuts during its return | No joined history, and every acknowledged event was in its stream or in a file. |
| 769f9932 | 5 more by hand: retiring the old disk, a witness that exposes it, a directory that cannot be written through waves and a drain, retiring the absent member, statuses | Nothing was joined or freed. Three finds. |
| fca0111d, 36992623 | Checked positions after a recovery, a finished and an abandoned restore, and before any restore | Over 800 resumes were all right, and no append passed an unfinished restore. One find. |
| dd29fb39 | Upgrades from each of the three releases, and to the made-up next one | All held, the rolling ones under load. |
| 6a8fa33f | A vouch at version 3 and then a finalize under load; gRPC's rights for five kinds of token, and a revocation | No wrong answer. HTTP took up to 4 s on shared cores. |
| 7d90c354, full load | 10 of 18, since the cores were then needed for the build's tests | 12, 34 and 57 failed. So did 15, 24, 35 and 104, but only by requests that were under way when the run was killed, and so were never recorded. |
| 6a8fa33f, full load | 11, among them a true vouch among faults, the floods, a recovery, an abandoned restore | 21, 26, 41, 132 and 150 to 153 held where exercised. 12 and 34 failed at the cluster's start, while another cluster ran, and 57 on a node that was cut off. |

## Finds

| find | state |
|---|---|
| After an exclusion, `node safe-to-restart --allow-unreplicated` passed for the second of three members. | Fixed, and now part of each false vouch. |
| `node retire` gave up an excluded node's unsaved copies without a word. | Its answer was changed. |
| A node that could not save logged 556 KB of one warning in 90 s. | Fixed by its author, and not run again. |
| A wave onto that node stood still with no obstacle, and its drain ended with 0. | Open. |
| No status showed an unfinished restore, and the advice that it did show gave the restore up. | Giving up now needs `--give-up-restore`, and `stream info` names the cause. Such a stream still does not count as waiting. |
| A Java tail resumed 5.6 s after its stream took appends again. Appends took milliseconds, so starved cores do not explain it. | Fixed. |
| `backup create user@host:dir`, `r2:bucket` and an ARN made a local directory and reported success. | Fixed by its author, and not run again. |

## Wrong guesses

- The check took a node's last words from its whole log. An earlier process's reason for stopping hid that the node was waiting, so one episode took a wait for service. It now reads only the latest process's lines.
- Two failures were errors of throwaway scripts. One expected a subscription to metadata to be refused, which a reader may open. One left a node dead without telling the judge of waves.
- A checked position beyond the end of a stream that had never been recovered looked likely to wait, and then to follow another history. It is told "lost".

## What still keeps the check from passing

Promise 57 fails whenever a running node is cut off, because it breaks off gRPC calls. Promises 12 and 34 fail in the first seconds of freshly started nodes on five cores. Both are known issues, and neither is excused.
