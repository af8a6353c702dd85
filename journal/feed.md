# A feed of all streams

Two trials as an adopting team refused Streamlift because no program could follow every stream. An indexer would have needed a tail for each of 38 million. [The design](../docs/design/feed.md) says how the feed works. This entry says why, and what was checked and measured.

## The options

| design | why not |
|---|---|
| An outbox of events | It doubles the bytes written, and each deletion and erasure must find the copy. |
| Each node pushes notices, and leaders tell followers | It takes an estimated 10,000 appends a second, and a new field in every flight. |
| Consumers pull from an index on each node | Its cursor dies with the disk, and after a move all history looks new. |
| A cursor that is a time | It misses late commits. |

The choice was streams of notices, with one number on each replica. A Spin model came first: ten runs hold, with up to 7.6 million states, and each of 13 weakened rules fails.

## Where the code left the plan

- **Rows have no new column.** Eight more bytes in every row would have changed the memory accounting, and so the behaviour, of clusters with no feed. `OptionalColumn` takes memory only once a row has a value.
- **`Announced` names its feed.** The plan dropped it at each replica's next write after `disable`. But an idle replica could have kept its value through `disable` and `enable`, and then announced the history between.
- **A confirmation stops at the end of the replica's own log.** The exclusion of absent members arrived meanwhile, and it records no recovery. A lagging survivor of a false vouch could have been confirmed to 10 with a log of 7, and would never have announced the next three events. A worker's memory of repeats can still drop them, so the guide lists this as a limit.
- **Any member may give a notice**, since what it knows to be committed is so. That made the outbox a plain set of names, with no check of leadership.
- **A confirmation loads its replica.** The plan raised only what is in memory. With a full cache, the sweep would load a replica, lose it, miss the confirmation, and start again.
- **A checkpoint has every unfinished stream**, and not only parked ones. So the cursor is simply how far the partition has been read, and there is one mechanism instead of two. It costs checkpoints of up to about 512 KiB while a group catches up.
- **After `Recovered`, a worker reads to the stream's present end.** A late repeat of that notice would void events that later notices had brought, and nothing would bring them again. The model has no notices of recoveries, so it could not show this.
- **A salvaged copy begins at zero.** Carrying the position in `CopyNotes` would save one stream's repeats after a disaster, and was not worth a change of format.
- **Every node waits for the collector's lease**, and not only the members of partition 0. It costs each node one read every two seconds.

With recoveries handled so, lowering the position to the cut seems to be redundant for a member's copy: its notice begins at the cut anyway. The rule stays, since the model needs it, but it has no planted bug.

## What was checked

What exists is the rule on nodes, the registry's setting, the collector, groups for Java and the command line, the rights, and backups that leave the feed out. All figures are from a shared machine under heavy load.

- **Seeds.** Of seeds 1 to 400, 206 enabled a feed, and 21 of those had one whose own streams lost events, which excuses it. The first run failed in eight seeds, all for one reason: nobody tells a node that a recovery has chosen its copy, so the group heard of it only when a client came. My first fix covered only salvaged copies, since I took repair to wake every survivor. Seed 398 has a survivor that no repair woke. Now any copy that a recovery reads or fills owes a notice until it has learnt the outcome. Some 3,000 further seeds showed three more faults. A stream with no events lost the news of its recovery in a move, since marks alone began no debt. A recovery can also choose a copy that has left. And a row that was sealed after its feed had ended kept a debt to that feed, which no sweep saw.
- **The codec's round trip** failed on random notices, since a range was written as a length.
- **The check is not quite after every step.** The simulator checks each announced position that shows in a notice, a copy or a confirmation, and those in the stored states after a storm.
- **A cluster with no feed is unchanged.** The eleven of seeds 1 to 20 that have no feed gave the same fingerprints as before.
- **Planted bugs.** Twelve of 13 break the check of P10. The copy that inherits nothing only causes repeats, which a scenario counts. Two survived at first. A crash had made the owner announce a parked stream again, so that scenario now pauses the node. And a follower's own notice had made the leader's answer to a nudge unnecessary, at the price of a repeat, so a follower now only nudges.
- **Real processes.** `FeedGroupTest` kills a node and a worker in a wave, and tries the commands, a backup and tokens.

## A first trial by someone else

The promise check's episode `feed_through_faults` kills and pauses a group's workers among faults and waves on real processes. Promise 156 held in 50,987 comparisons in one run of it, and its judge caught eight doctored records. It recovers no stream by force, and no group falls behind in it.
By hand, the rights that the guide names, bad options, a backup, a restore and a second feed did what the guide says. It found that `feed follow --limit 0` never ended, which is now refused.

## A false vouch

After a false `cluster vouch` a stream goes on without acknowledged events, and no record says so. A worker that remembered position 10 dropped the notice of a new event at 7 as a repeat. The promises allow no such exception, so the group had to be told.

| option | why not, or why |
|---|---|
| Treat each vouch as a recovery of every stream, with a count in `Announced` | It is precise, but a true vouch would cost every stream an item and a read. A leader that has yet to hear of the vouch would also name too high a cut. |
| Carry ballots in notices | An owner at factor 1 that starts on an old disk can use a ballot again. |
| Have the collector write a mark into the partitions | The same vouch may have shortened those. |
| Count vouches in the registry, and give the group one `Vouched` for each | Chosen. Workers already asked the registry every five seconds, and it rests on no stream's disk. |

That tells, but does not deliver. My first try was to delete the worker's memory of repeats, on the guess that repeats need a fault. `aWaveWithNoFaultAnnouncesNothingAgain` refuted it: three of ten appends in a move came twice.
So the memory stayed, and kept the id of the last event. A notice of handled positions cost one read of that event, and was dropped only if the id was the same. That left [two ways to hide an event](bugs/false-vouch-hides-event-from-feed.md).

| for a confirmation | |
|---|---|
| Let it expire | A member that the vouch left out can offer a notice of the lost history at any later time. |
| Name the count of vouches | That member learns the new count, and keeps its old log. |
| **Name the ballot that ends the offering log** | Two logs that end in one ballot agree as far as both go. An election between a notice and its confirmation now costs one repeat. |

| for a worker's repeats | |
|---|---|
| Keep the id at the end of every page | A client's retry can put the same id at the same position after other events. |
| Overlap each read by one event | The same, and it doubles the bytes read. |
| Never drop a notice | It is the simplest, but every move would repeat events. |
| **Hold the notice until the registry has counted no vouch** | Workers already ask every five seconds, so it costs no request, and saves the read. After any vouch, a feed's groups see the repeats of moves. |

The ballot makes the test of the recovery epoch redundant for positions: the model held without it. It stays, since it also guards the news of the recovery, and the model's broken run now leaves out both.

## Waves and the feed's own streams

A wave of all streams to factor 1 took the partitions along, and one lost disk then ended the feed. A wave below factor 3 now does not select them, unless its prefix names them, which an operator needs in order to shrink a cluster to one node.
Such a wave can no longer take its count from the census, which knows no names, so in a cluster that has had a feed it sweeps. `enable` now stores the setting before it creates the partitions, or a running wave would have given them its own factor.

Seed 622605 then had a drain that never ended. A vouch had left the feed's streams on two of three nodes, so the drain was accepted, and repair grew them back onto the drained node. That could happen to any stream, but a wave had so far lowered the factor that was owed. The check of a drain now counts that factor.

I did not make `disable` delete the old streams. They hold names, positions and owners' ids, and never content, which `IndexerExampleTest` checks. A stream that is deleted for good keeps its name in the registry anyway, and the notices expire.

## Announcing recoveries

It took three patches, all for one cause: nobody tells a node that a recovery has chosen its copy. I looked for a design without the debt that `awaitsRecovery` stands for.

- **The registry lists unannounced recoveries, and the collector fetches them.** That removes about 25 lines from the node. It adds a table that may have millions of rows, its paging, and a command to confirm. Nodes would still need their recovery epoch, to ignore old confirmations.
- **`stream recover` reads the stream afterwards.** The command can die in between.
- **One item for any recovery, as for a vouch.** It is the simplest, but one lost stream would make every group rebuild.

None is simpler for the same promise, so the rule stays. The model now has it: the notice of a recovery, a copy that must ask for the outcome, the worker's read to the present end, and the cap on a confirmation.
Twelve runs hold, with up to 9.6 million states, and each of 16 weakened rules fails. Two of those rules held at first within their old bounds, since the cap and the read to the end mask them.
A stale confirmation needs three appends and two collectors to hide an event. Lowering the position matters only if the recovery cuts the log, which the model could not do before.

## Over HTTP

The node runs the Java worker, and numbers its items. Acknowledgements are cumulative, so a client needs one request in flight. Filtering by the token's rights was the plan, but an item that one worker may not see would be lost to its group, so a worker must be able to read its whole prefix. Three traps showed while I wrote it:

- A group's token may write its checkpoints, and the node reads with every right. A forged checkpoint could have named any stream as unfinished.
- The client's core kept the consent of its last call, and a worker on the gateway's client would have inherited that of a request whose sender had hung up.
- A page has at least one event, so 512 reads could bring 512 MiB. A partition now starts with few reads, and has fewer while pages are large.

A worker was first charged a flat 21 MiB. But each partition could hold 15,000 unfinished streams at about 400 bytes, and a page of 1 MiB, so 256 partitions could take over a gigabyte. A fixed split of 21 MiB would have left each of those 90 streams,
and could not have taken over a Java worker's checkpoint. So the worker now counts what it holds, and asks the port for more. The sizes of its objects are computed from their fields, and were not measured.
Without its bound on reads, the case of 256 partitions in `FeedLimitsTest` fails: the node runs out of room for answers, and closes the connection.

A group's lag is taken at its last save while that is recent. Against the present time, a group that keeps up would have shown anything from 0 to 2 s.

## What it costs

This is from before workers spread their reads. The load was `hearthline.json` at scale 0.05 on 32 cores, with a fifth of its streams. Runs with and without `--feed` alternated on a quiet machine, and every check held. The workload was shortened so that six runs took ten minutes, so it is not the whole of `hearthline.json`.

| | target | no feed | one group of everything |
|---|---|---|---|
| The group's lag in the wave, p99 | 1 s | | 332, 332 and 332 ms |
| The servers' cores before the wave | a quarter more | 8.46, 8.24, 8.37 | 8.86, 8.66, 8.72 |
| The servers' cores in the wave | a quarter more | 13.12, 12.82, 12.22 | 12.89, 12.81, 12.93 |
| Append p99 in the wave | no worse | 20.5, 7.8, 8.0 ms | 10.9, 15.4, 9.6 ms |
| The wave's seconds | | 23.9, 22.6, 26.0 | 23.7, 26.3, 26.0 |
| Catching up, events/s | 100,000 | | 702,000, 691,000, 693,000 |
| Stolen time, at most | | 6.9%, 0.1%, 0.1% | 0.2%, 0.2%, 0.0% |
| The load generator's lag in the wave, p99 | | 2.3, 1.9, 1.8 ms | 2.2, 2.4, 2.1 ms |

Three targets are met. **Append p99 in the wave is not**: it is 2 to 7 ms worse than in the two undisturbed runs, and 1 to 6 ms as the worst node measures it. The catching up gains from two hot streams, which have 42% of the events, and from data that is still in memory.

The processor figure flatters the feed, since these nodes are lightly loaded and spend most of their time on turns and packets. On shared cores, with three nodes and no hot stream, the servers took 12 to 16% more, and their samples in Java code rose by half.
Unfolding and folding rows was a fifth of that rise. That does not pay for a second path for reads, so rows still serve none.

The likely cause of the worse p99 is that all reads of a quarter second leave at once. Storing the partitions in three turns, 50 ms apart, raised the group's p99 from 0.38 to 0.55 s in one run on shared cores, whose noise hid any gain for appends. It was not kept.

With no feed, the only new work is one more question to the registry for each scrape of `/metrics/cluster`.

## Spreading the reads

Those three turns still sent a third of the reads at once. A worker now gives each read a delay by its notice's place in the batch, and starts those that are due every 5 ms.

Whole runs could not show the gain. At scale 0.025 on half of a busy machine, the wave's p99 was 17 and 36 ms with no feed, 87 and 43 with bursts, and 17 and 30 with spread reads, and up to 4% was stolen.
So [a variant](variants/switched-interfaces-and-feed.patch) changes its behaviour every 0.9 s within one wave of 65 s, which gives each behaviour twelve slots. The data was in memory. Under 1% was stolen, and the load's lag p99 was at most 1.5 ms.

| append p99 in the wave, ms | in the median slot of each run | over all slots of each run |
|---|---|---|
| The collector rests, and nothing is read | 10.2, 6.7, 60.8 | 15.4, 19.3, 61.0 |
| Notices are collected and stored, and nothing is read | 10.4, 6.8, 62.3 | 14.2, 7.4, 63.9 |
| Each batch is read at once | 13.2, 8.7, 62.1 | 59.1, 9.9, 63.4 |
| The reads are spread | 10.6, 6.6, 64.3 | 17.1, 7.1, 62.8 |

So the bursts of reads cost 2 to 3 ms, and spreading them takes that away. Collecting, confirming and the partitions' own appends cost nothing that shows, and nor does unfolding rows, so rows still serve no reads.
The price is the group's lag, whose p99 rose from 0.37 to 0.51 s. A resting collector is not quite a cluster with no feed, since replicas still keep their announced positions.

The third run says nothing about the feed. One hot stream had a p99 of 72 ms throughout, and the clients counted 150,000 redirects against the usual 20,000. Its cause was not traced.

After these changes and those for a false vouch, seeds 62001001 to 62002500 passed. Of them 753 had a feed.

**Not shown.** The wave's own limit of B + 2 ms was missed in these runs with and without the feed. The comparison has not been repeated at scale 0.05 on a quiet machine.
