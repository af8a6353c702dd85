# An operator in the fault runs

## The problem

Seven fault runs passed, or failed only on time, on code in which `safe-to-restart` could freeze 95% of the streams and lose acknowledged events.
They could not have seen it. They never asked `safe-to-restart`, retired a node, recovered a stream or changed the registry's members, and they
began each episode 1 to 3 s after their own idea of health. No run stepped a clock or timed a tail. And a third to over half of a run's streams
ended as lost at factor 1 or 2, so the read-back never checked them.

## Testing a status

| option | what it showed |
|---|---|
| Time the ordinary load while the node is out, as AVAILABILITY does | It sees only streams that happen to get a request, and nothing in an untimed run. Kept, but not alone |
| **Read the streams that the status spoke of, and keep the node out until they have answered** | A stream that needs the node fails however slow the machine is, and one that is only slow passes. Chosen |

A survey comes after the timed part of an episode, so that its burst of reads does not slow the requests that are being timed. It records the claim beside
the answer, and the checker compares them, so one check serves all six statuses.

The background waves are held during a drain, a retirement, a recovery and a listing of waiting streams. A wave with fixed targets cannot run beside a rebalance, and a stream that is
recovered just as a wave ends looks like one that the wave missed. They keep running during every restart.

## What the new checks found on the old code

All runs were of 4a5402f, on virtual machines of 8 cores, each made once. That `safe-to-restart` never passed beside factor-1 streams, so the operator took
"0 have another member that is down or has only just restarted" for a yes. The clock's offset was put where `WallClock` read the system's.

| seed | episodes | verdict |
|---|---|---|
| 200 | the six of SAFE, PROVEN and HEALTHY | SAFE broken 768 times in three episodes, PROVEN 46 times, AVAILABILITY 849 times. After `replace_disk`, P1 twice: an acknowledged event was gone and its position used again |
| 201 | `waiting_streams` and four others | WAITING: 1,178 streams were counted while 2,024 waited |
| 202 | `unmounted_volume` and four others | LOSS 11,414 times, at factor 3 |
| 213 | both clock episodes, extended | P6 three times, after the clock had been corrected, and P8 six times |
| 212 | both clock episodes and `kill_node` | Passed. Too few appends were retried across the failover, so the episodes now retry one for every steady stream |

## What they found after the first fixes

`registry members` showed a member as up for seconds after it had stopped, and again before its new process could vote. The documented rolling restart
then stopped a second member, and the registry committed nothing until that one was back. [Both are fixed](bugs/review-of-statuses-and-recovery.md).
All four long runs below were made before that fix, and failed on it and on nothing else. Afterwards seeds 293 and 302 passed, with about twenty restarts of a member between them.

## Late tails need a crowd

I expected a thousand waiting tails to hold up the upgraded ones, since the old client let 40 retries a second through. They did not: a tail is
rationed only after a refusal or three failures, and that seems to need more than ten thousand tails asking at once. With the old client:

| tails, nodes | upgraded tails that failed or were over a second late |
|---|---|
| 6,000 on 6; 24,000 on 6 | none |
| 72,000 on 4, the upgraded subscribed first | none at the first kill, since the client took them first |
| 72,000 on 4, the upgraded subscribed last | 1,595 of 12,000. None with the fixed client |

The default stays at 6,000, since at 72,000 every lost disk takes 15,000 streams to recover and the read-back covers 120,000. The last row is
`faults run --seed 250 --minutes 1 --nodes 4 --streams 48000 --rate 1000 --episodes upgrade`. My first check missed those tails: they were idle, and gave up a
second after the fault had ended. A tail that gives up is now timed from a deadline earlier.

## Reading the streams back

| option | why not, or why |
|---|---|
| Fewer waves to factor 1 and 2, or fewer harmed disks | That tests less |
| `stream recover --empty-on` | The streams would no longer count as lost, and still none of their events would be checked |
| Recover only from the directory that the node set aside | After `old_disk` that is minutes old, so most streams would come back short or not at all |
| **Keep the disk that an episode takes out, and offer it with every set-aside directory** | Chosen. The command must pick the best copy, and every acknowledged event at factor 1 is read back |

A recovery without a sound copy forks the history, as a rollback does. A stream that it shortens counts against the 10%, like one that is lost.
Some disks are still destroyed, up to 8% of the streams, since "a lost stream stays lost" needs streams that do.

| seed | run, on 8 cores | disks harmed | streams | not read back whole |
|---|---|---|---|---|
| 233 | 22 minutes | 9 | 23,304 | 0.3% |
| 261 | 30 minutes | 19 | 29,433 | 0.2% |
| 262 | 30 minutes, `--extended --rate 2000` | 11 | 31,396 | 1.8% |
| 270 | 30 minutes, each loss of a disk twice in the deck | 21 | 30,877 | 3.7% |

A run of 30 minutes used to play about 120 episodes and harm about 20 disks. It now plays about 64, since the operator's episodes are longer and
"healthy" comes later. So the deck now holds each loss of a disk four times, which gives about 20 in one pass. The price is that every other episode is
played once in half an hour, where it used to be played five times. With that deck, seed 301 left 4.3% of its streams not read back.

## My own mistakes

- The timing of tails failed a secured run on the tail of a token that the run had revoked on purpose. Only the load's own clients are timed now.
- The check of an operator's wave asked for 1,000 records one after another, which kept a node down for 30 s, past the grace period. Repair had then
  emptied it before the survey began. The records are now asked for at once.
- Seed 451, with true power loss, failed because the run's own reader of server-sent events waited for ever for the headers of a machine that had lost power. It had an idle timeout only for the body.
  It now applies the same timeout to the headers, and only against other machines. What it checks is unchanged. Someone who had not written the change reviewed it, and the seed then passed.

## Empty streams, refused starts, and four extended runs

The operator now repeats a recovery with `--allow-empty` if a lost stream still lists a running node, and retires by force a destroyed disk that the registry keeps only for lost streams.
No whole extended run has passed since. All four had seed 80115 and 800 requests a second, on four cores of a saturated machine, where a whole run needs over 75 minutes.

| run | result |
|---|---|
| Whole, before relaying and vouching were merged | Stopped by hand in the 23rd of 65 episodes, with every expectation met. Its record was cut off, so it has no verdict. |
| 19 chosen episodes | Failed RECOVERY in its first: nodes stayed backlogged for three minutes. Just afterwards that step took the older build 93 s and this one 147 s, with 21% and 39% of the cores stolen. The older had needed 19 s earlier. |
| The same again | Failed RECOVERY and RECORD in its eighth. A paused node was resumed and stopped cleanly, by a signal that the run did not record and whose sender was not found. P1 to P8 held. |
| Six of the episodes not yet played | Failed RECOVERY in the last, `kill_everything`: nodes stayed backlogged, with 13% stolen. Its read-back was cut off. |

On sixteen idle cores, with 2% stolen, a minute of `kill_everything` with the same seed and rate passed. That points to the saturated cores, but only a whole run can rule out a regression.
A secured run there (seed 270108, 2,000 requests a second) played eight episodes in twelve minutes, and was stopped for lack of time, with no verdict. Two of them took over four minutes each, which is how long a recovery may now wait, so a whole run needs well over an hour on any machine.

## Runs after 70ac8b2b

Two extended runs of 1f1a9d5d shared five cores with the model check, while the host stole up to 40%.

- Seed 90301, at the default 3,000 requests a second, failed RECOVERY and P7 in its first episode. Over half of its appends were refused or unknown, no node became ready, and a tail waited for 99 s. That is the known backlog on saturated cores.
- Seed 90302, at 300 a second, failed with "every process serves again, but for []". The operator waited until all served, then asked all again for the verdict, and a third time for the message, and one slow answer in the second round failed the run. It now judges the round that ended the wait.

With that changed, seed 90302 failed RECOVERY in its second episode, since [routine elections counted as lag](bugs/slow-cluster-is-never-ready.md).
After that fix, seed 90303 passed 17 episodes of twelve kinds in 14 minutes, at 1,000 requests a second on eleven cores, with the promises about time. No whole extended run has been made.
