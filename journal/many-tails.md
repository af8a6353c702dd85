# Many tails on one connection

**The problem.** A chat service has 43,000 subscriptions for each node. Over HTTP each took a connection, of which a node has 3,000. Over gRPC a client stopped at 10,000 without a word.
Each tail also had its own subscription and its own encoding, so fan-out cost 55 and 22 times what it does natively.

## The call

| option | |
|---|---|
| WebSockets | One connection for both directions, and no stickiness. But Node.js 20 and curl have no client, and it is a third protocol on the port. Reasoned, not built. |
| One request whose body goes on | Proxies and most HTTP/1.1 clients do not send and receive at once. |
| Server-sent events, changed by `PATCH` | Chosen. Any HTTP client can do it. The price is that a `PATCH` must reach the same node. |

The node keeps no position beyond the connection. The gateway has them anyway, and so can resume on any node.

## Sharing

The obvious design gives each stream one subscription, and lets a newcomer join it. But then the port must judge what only the leader can: where the end is now, what has been deleted, and whether a position survived a recovery.
So every tail opens a subscription of its own, and two subscriptions become one when they are about to deliver the same position (`Feed`). Opening costs what it did, and no rule is written twice. Tails that catch up together share too.

Tails of different tokens do not share. A leader gives each token its own share of subscriptions, and one that had used up its share would otherwise take the others' tails down with it.

## Slow readers

A window for each tail does not bound a set: 10,000 tails that resume with 128 KiB each would get the connection evicted, every time. So the bound is for the reader.
A batch that finds it full is dropped, and that tail gives up its subscription and keeps only its position. Tails go on in turn, as many at once as their dropped batches would fit (`TailReader`).
The same rule takes a slow reader out of a shared subscription, which therefore runs at the pace of its fastest.

A limit on how many tails may be opening would let those of a dead node hold up all others for ten seconds. So a tail counts against that limit for half a second at most.

## BatchAppend

Appends to one stream went one at a time, because a retry could overtake a later append.

| option | |
|---|---|
| Several in flight, with sequence numbers that the leader checks | That is Kafka's way. It needs new state at the leader, which must survive failovers. |
| Several in flight, with expected positions filled in | Another writer would make all of them fail, and one that is in doubt could land later. |
| Join those that have queued up into one append | Chosen. It needs nothing of the leader, which also has less to do. A retry of any part is recognised by its ids. |

A wrong guess: that the leader already took any run of stored ids for a retry. It did so only while a stream's ids were few. On a hot stream, which is where groups are large, a retry had to begin and end where an append did, so that of one
member was told "invalid". A review found it, and `EventIdsTest.anyRunOfAHotStreamsIdsIsARetry` shows it. Both cases now follow the same rule.

A group that meets a conflict, or mixes a retry with new events, has stored nothing. Its appends then go one at a time, so each gets the answer that it would have got alone.

## Reading from a time

The leader has a search by age, but it goes by each replica's own clock of births and not by the times that events show. The client searches with ordinary reads instead, one for each doubling of the stream's length.
