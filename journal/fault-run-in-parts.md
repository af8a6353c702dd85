# The fault run: the feed, erasures and parts

## The problem

The extended run had no feed and no erasure. Its whole deck took about two hours, so it was never played whole on a release. It has 21 episodes that may lose a disk, and after each `stream recover` may wait four minutes.

## Parts

| option | minutes, by calculation | verdict |
|---|---|---|
| One cluster | 120 | |
| Three parts that play harmless episodes during the waits | under 40 | Rejected. A node that restarts begins its four minutes anew, and outages of the registry do not count, so few episodes are harmless. `stream recover` would also fail under a fault, and the run would need an excuse for that. |
| Shorter waits, or fewer streams with age limits | | Rejected as more forgiving. |
| **Four parts of eight cores, with every episode as it was** | 35 if every loss waits | Chosen. |

The calculation gives 4.7 minutes to a loss, 0.6 to any other episode, and 4 to the start and the read-back. A part has five losses and about ten other episodes, or six and about three.
Each part is pinned to its cores, since one part's restart of nine JVMs would otherwise fall into another's timed span.

Every part has the whole load, and RECORD binds it however short it is. What is lost is length: no cluster lives through twenty lost disks.

## The feed's checks

A first version had passed its doctored records, but no real run of it had a verdict. A second reading found it too forgiving in five ways, which are closed:

- Streams with erasures skipped every other check, so even "lost" at factor 3 passed.
- A stream was followed only up to its first recovery, and no group was owed the news of one.
- `skipped` needed only some change of retention, however little that took.
- A deletion with no condition was not owed.
- An item's own positions could have a gap.

**The hang at a node's restart was very likely no bug of the product.** Its logs were gone, but the same load on three shared cores stood at "start node-2" for 224 s. The node had served after 31 s, and the run was waiting for a healthy cluster, which prints nothing for three minutes.
All four nodes were backlogged. The run then failed RECOVERY, and all else held. The deletions and the intruders did not shrink below 100 and 40 a second, and a profile of the run's own process showed mostly TLS handshakes.
My first guess was the optimising compiler, which had a quarter of the time, but the run stood still without it too. The additions now shrink below `--rate 100`, and the erasures follow the rate. A run that really hangs now gets a verdict after 15 minutes.

**One mistake of the run.** A wave had just taken streams from factor 4 to 1 when their node was retired. Every other node had a left copy, so `stream recover` asked for another node, as the manual says. The run called that LOSS.
It now starts the successor, if the status agrees that every node has left copies, and the second attempt has no excuse.

## The checks can fail

One light run had three bugs planted at once.

| bug | what the run said |
|---|---|
| `feed-notice-overtakes-parked` | P10, 26 times: a group was given a position before an earlier one |
| An erasure masks nothing | P11, 88 times: an event was shown after it had been erased |
| `feed-truncation-not-owed` | Nothing that could be told apart. It needs a leader to crash just after a truncation in a followed stream, and the run had two faults. |

## What was played

Every run had three cores of a busy machine, four nodes, 100 streams and `--untimed`, and all but the first had `--rate 20` and only the quick compiler. Each was made once.

| seed | secured | episodes | verdict |
|---|---|---|---|
| 1 | yes | The first ambush, at `--rate 100` | **Failed** RECOVERY for lack of cores, as above. A second try without the optimising compiler was stopped. |
| 3 | yes | `kill_registry_leader`, `empty_disk`, `kill_everything` | Passed |
| 4 | no | `upgrade`, `unmounted_volume`, `flipped_bits`, `old_disk`, `retire_dead_node`, `add_and_drain` | **Failed** LOSS by the run's mistake above, and RECOVERY because three nodes cannot give factor 4. All else held. |
| 6 | no | `retire_dead_node`, `full_disk`, `backup`, `clock_steps`, `storm`, `long_outage`, `slightly_old_disk`, `replace_disk`, `waiting_streams`, `swap_registry_members`, `kill_quorum`, `cancelled_upgrade`, and all three ambushes | Passed. It met that refusal again. |
| 7 | no | `wrong_clock_at_boot`, the three that harm a member's disk, `rolling_restart`, `rolling_registry_restart`, both `fault_when`, both `restart_after`, `kill_registry` | Passed |
| 8 | no | `kill_node`, `stop_node`, `partition_node`, `one_way_links`, `split`, `cut_from_registry`, `slow_disk`, `pause_registry_leader`, `flipped_bits` | Passed. It alone had the last changes to the checks. |
| 1 | no | `calm` and `pause_node` with `--parts 2`, smaller still and not extended | Passed |

**Not run: anything timed, at the full rate, on six nodes, or in four parts.** So the 35 minutes are not measured, and it is not known whether eight cores keep the limits on time with the feed added. No recovery in these light runs had to wait its four minutes, and few were of streams that a group followed.
