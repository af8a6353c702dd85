# The operator vouches for the disks

**Problem.** After a power cut that one node did not survive, 1,190 of 3,276 streams at factor 3 froze with two of three copies up. If a member of the registry stayed dead, no node started.
The wait itself cannot go: an old disk beside a dead peer holds the same bytes as a sound one. The ways out were to retire the dead node with `--accept-data-loss`, which cannot be undone, or to restart the members with a flag.

**Options.**

| option | verdict |
|---|---|
| Trust every disk, as etcd does | A restored disk could then lose acknowledged events under default settings. |
| Trust it after a timeout | The same, later. |
| A flag at the start | It needs another restart, and a flag that is left in a unit file covers every later boot. |
| One command for nodes, and another for members | The operator must first work out which of them waits. |
| One command, `cluster vouch`, for the processes that exist now | Chosen. |

**What it does.** A vouched node ends its comparisons, takes its doubted replicas for proven, and serves its streams at factor 1. Nothing is sent or stored for each stream: the word is one field in the answer to a heartbeat.
A vouched member takes its floor from a majority. Witnesses that run and members that answer are still heard at a start, so a false word does no harm where they can expose the disk.

**Never a later boot.** A request can lie in a paused node while a disk is restored and started. For nodes, the vouch therefore covers only the processes that had asked to start when its ticket was issued, which is while the command runs.
Members have no log to order it by, so the command first asks each for the number of its process, and then names those. Covering the next boot of a node that is down was rejected, since its disk may be restored in between.
Nodes cannot ask to start until the registry is back, so after vouching for members the command repeats its word for 2 s.

**A wrong guess.** The command first asked the members once. On saturated cores none answered within 2.5 s, and it gave up though all ran. It now asks until one votes and each that waits has the word.

**Secured clusters.** Through a node it needs a cluster admin. With no node serving it borrows a node's certificate, as `node retire --registry` does, so who may speak to the registry has not changed.

**Measured.** Six nodes and three members shared four cores of a busy machine, during a wave. The times are from launching the command, whose JVM takes 0.8 s to start, until each of 77 streams had been read.

| who stayed dead | all served after |
|---|--:|
| A node | 1.4 s |
| A node and a member | 5.7, 6.0 and 6.2 s |

The second misses 5 s if counted from the launch, and takes 0.8 to 1.0 s from the command's return. One run spent 1.9 s on restarting Ratis and electing a leader, 1.4 s on the silence that shows that no old process still runs,
0.5 s on testimony, and 1.2 s on the streams' elections. The silence and the testimony protect data, so a vouch skips neither.

**What the model found on the way.** A new run, in which an old disk restarts twice during a move from factor 3, failed with or without a vouch. Its node followed a joint ballot after it had learnt the next epoch.
The code refuses that, which the model had taken for mere caution. It is now a rule of the model too (`PAST_EPOCHS`), with a run that fails without it.

**What it does not end.** A node that has been shunned, and returns while the registry is down, still does not count. The registry has recorded that its peers have no dealings with it, so that they need not ask it after a reboot.
If they dealt with it all the same, one of them could come back on an old disk and lose what only those two had stored. A [suspended member](bugs/suspended-member-returns-as-another-dies.md) is the same case in the registry.

**Tests.** `VouchTest`, `ProvenDiskTest`, `PowerCutTest`, the model's "vouched" runs, and a quarter of the simulator's seeds.

**Where the rest goes.** Two later runs on three busy cores took 6.9 and 5.9 s. In the second, Ratis took 0.8 to 0.9 s just to close, apparently because its log's thread polls once a second, and 0.5 s more to begin an election.
Interrupting that thread would save half a second on average, but could close the log's file in the middle of a write. It was not tried.
