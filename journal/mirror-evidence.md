# The evidence for a mirror's lag

## The problem

`mirror status` reported the absence of known trouble. Outside tests had it exit with 0 before a promotion that lost 200 of 200 events, and beside a standby that had lost a third of its streams. The rule is now that a lag falls only as far as every node of the source, and the standby, have shown.

## What the source's nodes must show

These options were reasoned through, and only the last was built.

| option | verdict |
|---|---|
| The collector writes into the feed when it last emptied every node. | An empty outbox shows too little. A restarted node's is empty, and so is one whose answer died with a collector. |
| Compare every stream after any node's restart. | It is simple, but takes hours with tens of millions of streams, during which a promotion needs consent. |
| Every replica tracks the age of its debt. | That is work on each follower's path of appends, and one lost confirmation would add half a minute. |
| Nodes audit all their replicas all the time. | One mechanism, but an audit seals everything, which is far too much for each second. |
| Outboxes keep ages, and audits cover what they drop. | Chosen. A commit does one `putIfAbsent` where it did one `add`. |

A node answers with three ages: of its oldest unconfirmed news, of its last drop, and of its last audit. The mirror keeps no state for this, so a new process needs no audit. If any node's drop is later than any node's audit, only the audits count. That is because the last event of a dead leader is known only to its followers, which have dropped nothing themselves. Under constant drops the lag therefore follows the audits, and stays true.

A node that is down holds the lag until it is retired. At factor 3 its followers' audits would do, but the mirror cannot cheaply tell that the node has no stream at factor 1.

## What the standby must show

A lost or waiting stream shows in the registry's counts, which cost nothing while they are 0. A vouch left no trace unless the standby had a feed. The feed's count could not be reused, since enabling a feed resets it, and that would have started a needless copy. So the registry has a count of its own.

## A report's age

The age clock of a stream's leader is the only clock that two parties can read without comparing machines. An event's own age would leave out a write that was held up, and may be half a second too low. So the mirror reads that clock before it makes a report, and readers subtract that reading.

That clock does not count a stop of the whole cluster. We first meant `mirror status` always to wait for a new report, which adds a second to each call. It now waits only if the local time of day disagrees by ten seconds.

## Checks

The storm held the lag against acknowledgements only while the source had no faults, and allowed 1.5 s. It now does so always, with no allowance.

The storm also recovers streams by force in both clusters now. One of 46 seeds then never caught up: a node of the standby had restarted after its witness had lost its disk, so it waited for a vouch, and the report rightly named its streams. The storm's operator now vouches in that case.

The stricter storm also found a false lag. A first copy ended with one stream named as behind, and the lag then counted from the mirror's start, though the standby lacked older events of that stream. Such a copy now leaves both lags unknown. Staying in the phase of copying would have been true too, but one lost stream would then have made every promotion need consent.

A mirror of this release never let its lag fall against a source of version 4. It pinged the nodes, and a client keeps the answers to pings for itself. Only a run against real processes of 0.4.0 showed that, since no test asked for the lag before `cluster finalize`. One does now.
