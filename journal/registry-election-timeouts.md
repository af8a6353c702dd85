# A quicker failover, with Ratis's own timer

**Problem.** Deleting [our own election timer](bugs/new-registry-leader-cuts-its-own-log.md) took the median failover after a kill from 0.7 to 1.4 s. And [timeouts that had been backed off](bugs/registry-timeouts-outlast-an-outage.md) stayed so for five minutes.

Ratis's timer sleeps for a random timeout, and stands only if no message came during that whole sleep. A leader that dies just after a sleep has begun is noticed at the end of the next one. Its timeouts are fixed when it starts, and the longest of them is also how long a leader may go without a majority.

| option | verdict |
|---|---|
| Lower timeouts | Rejected by reasoning. A leader would step down sooner too, and a pause of 300 ms would cause an election. |
| Call Ratis's own check from a thread of ours, under its lock | Not built. It would be as safe today, but it is a second way into an election, which is what lost entries before. |
| **Replace the object from which Ratis reads its timeouts** (`ElectionTimeouts`) | Chosen. It takes one private field. The timer, its thread and all its checks stay Ratis's, so a mistake of ours can cost only time. |

The timer is told what is left of 500 ms since the last message, and up to 300 ms more at random. It knows the timer by the class of its thread, and everything else in Ratis gets the usual answers. If a later Ratis renames that class, `ReplicatedRegistryTest` fails.

A follower whose leader has had no gap of 500 ms for 5 s uses the usual timeout, whatever the backoff says. If that elects nobody within 2 s, the longer ones apply again. A leader now sends heartbeats every 125 ms whatever its own backoff, since it cannot know its followers'.

## Measured

`RegistryFaultsTest` gives the time from a fault of the leader to the next acknowledged creation. These runs were on five cores of a busy machine, and the earlier figures are from [the audit](ratis-audit.md), so they were not taken in turn.

| the leader is | with our timer | without | now |
|---|---|---|---|
| killed | 0.6 to 0.9 s, median 0.7 | 0.8 to 1.6, median 1.4 | 0.75, 0.85, 0.90, 0.90, 1.01 |
| paused | 1.1 | 1.1 to 1.3 | 1.1, once |
| cut off | 1.1 to 1.3 | 1.2 to 2.6, median 1.5 | 1.3, once |

**What is left.** A sleep cannot be cut short. So a follower that was backed off 16 times has the usual timeout only when its present sleep ends, up to 13 s later.
