# A group that lagged was not told after a promotion that it had missed events

**Found by.** A reading of [the first fix](group-misses-events-after-a-promotion.md), by a model. The simulator showed it.

**How it showed.** A group of the source was further behind than the standby's feed keeps. After the promotion it began at the start of that feed, and was told nothing. A second case came to light with the test: a group that was inherited in time, but whose worker then stayed away until its news had expired.

**Cause.** The mirror's note had only the group's name. And a group from the start forgives whatever expires before its first item, which is right only for one that is really new.

**Fix.** 32 times in the span that the standby's feed keeps, the mirror reads the ends of that feed's partitions, and pairs them with the ends of the source's for a later moment (`GroupProgress`). Once a group's checkpoints have passed the source's ends, its note gets the standby's. The inherited group is told `fell_behind` in each partition that has dropped a later notice, however late its first item comes.

Telling every inherited group as soon as anything has expired would have needed no progress, but after a day every promotion would have made every group rebuild its data. A time in the note, compared with `--keep`, would have depended on two clusters' clocks, and raised a false alarm for quiet partitions.

**Cost.** For each mark, a group costs one read of each of its checkpoints and one append on the standby. One that has yet to pass the last mark is read every five seconds. A group that lags by over 30/32 of `--keep` may be told needlessly, and so may one that the mirror has known for only a few seconds.

**Still open.** A group of which nothing has reached the standby passes for a new one. No rule on the standby can mend that. Take one run in which the mirror dies and the source then makes the group, and another in which the group is first made after the promotion. The standby holds the same bytes and is sent the same request in both. The first is owed the earlier events, and the second is promised that it begins with the next append.

| option | verdict |
|---|---|
| Tell every new group, for good or for as long as the feed keeps | It stops groups that are really new, on every cluster that was promoted after a disaster. |
| Begin every new group at the promotion | A new group gets events from before it was made, and acts on them. |
| The source makes a group only once the mirror has noted it | It is the only exact way. But no group could be made while the mirror or the standby is down, and nothing at the source waits for the mirror. |

The group's creation is lost like any other change within the lag. `mirror promote` now says so, and how to start such a group. `MirrorIssues` shows the fault.

**Tests.** `InheritedGroupTest`.
