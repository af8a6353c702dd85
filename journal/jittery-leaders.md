# A hot stream on a jittery machine

This rule has since been replaced by [demotion](demotion.md).

**Problem.** On 17 separate four-core machines, the p99 was set by the two to four whose hosts stole 15 to 35% of their time, for minutes on end. Inside those nodes an append's p99 was 31 to 44 ms, and on the others 7 to 10.
A hot stream's leader sat on one for 20 minutes, with a loop delay of 15 ms at p99, while both its followers were calm. A node counts as [slow](overload.md) only from 100 ms, so nothing happened.
A late follower costs nothing, since the other will do. A late leader delays every append twice.

**Options.** Only the last was built.

| option | why |
|---|---|
| Lower the bound for "slow" | Slowness also steers placement, waves and clients, and a whole cluster can be this late. What matters is the comparison with the stream's other members. |
| Hand over every stream that is asked for | Each costs one append an election, and all its tails a new subscription, and again on the way back. Most of Hearthline's active streams have under ten appends in five minutes, and would not earn that back. |
| Compare append latency | It includes the followers' own lateness, and a node that leads nothing has none. |
| Compare the mean lateness of the loop | One long stall would count like a lasting state. |
| **Compare the share of ticks that are 4 ms late, for hot streams only** | Chosen. It rides in pongs. A stream leaves at 5% and three times its successor's share, and returns at half of either. |

It goes only to the member that [keeps its ids](recent-ids.md#keeping-ids-for-a-failover), and not within 20 s of the loop's last election for a long stream. If the stream's own load makes a node late, it therefore changes hands every 20 s at worst.

**Measured.** Three nodes shared five cores of a busy machine. One stream took 4,000 appends a second, and its first leader was stopped by signals for a quarter of the time, 8 ms at a time on average. Times are in ms.

| | append p99 over 18 s, from 16 s after the stops began |
|---|---|
| Before | 38.7; 35.8; 44.3; 41.5; 42.2 |
| The first form, in turn with that, and three more runs | 10.3; 42.8; 412 (19% stolen); 49.7; 8.2; 15.5; 48.9; 46.3 |
| With the redirect below, run afterwards | 6.4; 6.9; 6.4; 6.8 |

The stream was handed over after 7 to 12 s. This has not been timed on separate machines.

**Wrong guess: that a handover sticks.** The simulator's scenario passed, and so did the first real run. But at 4,000 appends a second some are always on their way to the old leader. Its own ballot is still the last that it knows of,
so each has it resume or stand for election against its heir, and it often won. The handing back of a hot stream had the same race, and hid it by trying again. The old leader of a long stream now redirects to its heir until it hears of a new ballot, for 300 ms at most.

**What is left.** Other streams stay on such a machine, so the p99 of all appends still follows it. A stream at factor 1 has nowhere to go. A disk that is late while its loop is not is not noticed, but at factor 3 the leader's own flush is not waited for.
