# Which members have everything after an exclusion

**Problem.** [An exclusion](vouch-excludes-absent-members.md) takes five members to three, or three to two, and copies nothing. Until a mark of the new epoch is committed, one of those that stay may have the only copy of an event. Five places assumed otherwise, and [a true vouch lost 48 of 49 events](bugs/vouched-stream-reopens-shorter.md). The model had no second exclusion, and the random seeds neither retired a node nor crashed one during that catch-up.

**Options.**

| option | verdict |
|---|---|
| Catch up first, and exclude afterwards, as a move does | The window would be gone. But the old epoch can elect nobody, so it needs a second way of copying that has no leader. It would do nothing for streams that the last release has excluded. |
| Let each replica go on waiting for a retired member | It needs no new format, since a replica that waits for itself has stayed in an exclusion. But the registry would not know that the stream needs a recovery, so none could be made. And a quorum of two keeps no such wait. |
| Take the owed factor for the former one | It lasts until repair ends, which on five nodes with two dead is for ever. A wave also changes it. |
| A field of the record that nodes and clients read | Released clients would refuse the record. |
| **The epoch and the former factor in the registry's row, until a member reports a committed mark** | Chosen (`LastExclusion`). |

**How the registry learns of the mark.** A report that the first leader sends once would be lost in a crash, and the stream would then need all its members for good. So the registry asks. Repair hands out the stream with its own quorum as the target, until a member has answered. A promotion counts as an answer. A second exclusion and a recovery need no report, since they see the logs: one with a later mark has everything.

**A retirement must be decided in the same command.** Nodes stop waiting for a retired member as soon as their view shows it. So the former factor is part of a row's shape, and the counts by shape tell the retirement which pairs of nodes must wait. Heartbeats, which it went by before, can be from before the exclusion. An outside test later lost the events in just that way on the release, with a node that started on an empty directory.

**Streams from version 4.** Their rows record nothing. A row with at least two members that is owed more is taken to have excluded in its last settled epoch, and repair then asks for its mark like any other. The counts by shape leave that assumed value out of their keys, so no stored byte changes at the finalize and nothing is scanned. An outside test found the gap in that: under version 4, a wave to factor 3 clears the owed factor. So each sweep also reports a replica of three that still waits for an absent stayer (`AwaitsMark`), and a row that records nothing takes its word. That costs a write in each sweep for as long as such a stream waits, and leaves the gap open for the first seconds after the finalize.

**A rebuilt registry.** The first version lost the fact with the registry, unless an export or an excluded node's inventory showed the owed factor. A second exclusion or a missing directory then lost the events as before. An inventory now says which replicas wait for all that stayed.

**Wrong guesses.**

- The first plan asked for the mark only where a majority can lack an event, which is three members of five. But a retirement in any other stream would then have had its excluded copies saved whole, months later.
- Refusing to free any excluded copy until the report looked simplest. But the same question decides whether that copy may mend, and the only whole member may need that before anyone can catch up.

**Costs.**

- Each excluded stream takes one more write to the registry, and its regrowth begins one pass of repair later, which is 0.3 s or more. In one simulated run each, with 5,000 streams at factor 3 on four nodes, all had three members again 5.0 s after the vouch, against 3.6 s without the report. The exclusions took 1.8 s in both.
- The wait for a retired disk is kept by pairs of nodes. So while one stream was catching up, the other streams on the same three nodes need a recovery too, although they lose nothing by it.
- If the registry has not heard of a committed mark when a member is retired, the stream waits although it need not. If that retirement accepts a loss, the excluded copies are saved whole.
- A row that has ever excluded is four bytes longer.

**What stays.** Before `cluster finalize` the registry must decide as 0.4.0 does, so only the warning of `stream recover` and the comparison of copies apply there.
