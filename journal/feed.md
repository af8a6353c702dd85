# A feed of all streams

Two trials as an adopting team refused Streamlift because no program could follow every stream. An indexer would have needed a tail for each of 38 million. [The design](../docs/design/feed.md) says how the feed works. This entry says why, what exists, and what is next.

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
- **Speed has not been measured**, nor has the cost of the reads in a wave. The guide's times follow from the timers. In the simulator an event arrives within half a second.

## What is next

1. Measure a group of everything in `hearthline.json` at scale 0.05 on a quiet machine. The targets are a second at p99 in the wave, a quarter more processor time at most, and 100,000 events a second for one worker that is catching up. If the reads are too dear, let rows serve them.
2. Groups over HTTP, in which the node filters by the token's rights. Until then a worker can see all names.
3. A group's lag as a metric, in seconds, and in the console. Today only `feed status` shows it, in batches.
4. An indexer in `examples/` that erases one user's messages, and a group in the fault runs.
5. A longer trial on real processes, with recoveries and a group that falls behind.
6. Keep waves from taking the feed's own streams below factor 3, and delete those streams after `disable`.
7. Put the changes above into the model, which still has the plan's rules.
8. Build the module for Java 17, as the client is.

## A first trial by someone else

The promise check's episode `feed_through_faults` kills and pauses a group's workers among faults and waves on real processes. Promise 156 held in 50,987 comparisons in one run of it, and its judge caught eight doctored records. It recovers no stream by force, and no group falls behind in it.
By hand, the rights that the guide names, bad options, a backup, a restore and a second feed did what the guide says. One fault is open: `feed follow --limit 0` never ends, and nor does a negative limit.
