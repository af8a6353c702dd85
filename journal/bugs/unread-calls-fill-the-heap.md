# Unread gRPC calls filled the heap

**Found by** a study of an append that the promise check saw unanswered. Ten connections each sent 9,000 gossip calls, which need no token, and read nothing. A node of 256 MiB ran out of memory, and one of 1 GiB stalled for 13 s.

**Cause.** A call was charged 3 KiB, whatever it was. To find what else was wrong, one connection opened 8,000 calls of each sort on a real node, and a histogram of the heap was taken before and after. The figures are bytes for each call, from one run.

| sort of call | took | was charged | takes | is charged |
|---|--:|--:|--:|--:|
| Idle | 4,037 | 3,072 | 2,606 | 5,120 |
| Idle, with eleven more headers | 6,286 | 3,072 | 2,590 | 5,120 |
| Gossip whose answer is unread | 5,492 | 3,278 | 4,046 | 6,346 |
| A read whose answer is unread | 6,287 | 3,286 | 4,970 | 6,244 |
| A subscription | 5,758 | 3,072 | 4,432 | 5,120 |
| A subscription with 40 small events unread | 26,936 | about 9,000 | 11,498 | about 12,000 |
| A read of a dead node's stream, cancelled | 4,729, for a minute | 0 | 8 | 0 |

A subscription that is alone on its stream takes 6,516, which includes the part that the node's core is charged for. The last row was a second way to crash a node, and needs no ill will: only the node's own client bounded such reads, at 256 bytes each.

**Fix.**

- A call keeps three strings of its headers, and is charged 4 KiB.
- An answer that waits is charged 512 bytes more. A call has one write in Netty at a time, and small messages that wait behind it leave together (`Outbox`).
- A call keeps its place until nothing waits on its behalf, and the client gives up a read whose caller has gone.
- New calls are turned away by how many evicted ones are still on the heap. The old test compared all calls with their own limit, which allowed far more when other budgets held the ports' memory.
- Connections that have shown no token share at most 4,000 calls a second, beyond eight each (`AnonymousPacer`). Right charges alone would leave a stranger the API's whole thread.

| other options | why not |
|---|---|
| A low limit on the calls of one connection | A client keeps all its subscriptions on one, and a flood would use more connections. |
| Closing a connection with many unread refusals | A client whose token was revoked would be told UNAVAILABLE, and not UNAUTHENTICATED. |
| Not reading a known caller that does not read | Its cancellations would go unseen, and changes that it gave up would be made. |

**What failed.** The pacer first only turned the connection's reading off, and a bystander still waited 10.8 s. Netty's HTTP/2 codec asks for more input after every read, whatever that setting is. One read can also hold thousands of calls.
The pacer now stands ahead of the codec, holds back its requests for input, and passes a stranger's bytes on in slices of 256. What it keeps is charged.

Its second version counted only calls. On two cores of a crowded machine the bystander waited 22.7 s: a node that cannot open 4,000 calls a second never overdraws such an allowance. Calls now cost ten times the time that it took to open them, if that is more.

The metric of open calls at first also counted those that had gone but still kept their place, and two older tests failed on it. It has its old meaning again.

The charge of 5 KiB, which the table shows, left room for only 43,000 calls in 512 MiB. `ManyTailsTest` holds 50,000 there, as the last release did, and failed. The charge is now 4 KiB, and the limit is that release's again. A subscription takes 8% more than that, which at the limit is 3% of the heap.

**Result.** Under the same flood, a bystander's append took under 0.05 s on each of three nodes of 256 MiB, and so it did with 60 connections at 512 MiB. No event loop waited for memory.

**Tests.** `GrpcFloodTest` on real processes, in both of whose cases the old node died, and cases in `GrpcServerTest` and `OutboxTest`. Floods of unread reads and of 15,000 stalled subscriptions did not kill the old node, so they were not kept as tests.

**Cost.** `bench interfaces --seconds 4 --subscribers 2000` ran in turn with the build before the gateway, on four cores of a crowded machine. The figures are for each second of the servers' processors.

| | before | after |
|---|---|---|
| Appends by `BatchAppend` | 7,243, 6,839, 6,549 | 6,314, 6,890, 6,826 |
| Deliveries over gRPC | 25,648, 27,277, 34,221 | 25,013, 27,542, 25,360 |

**Left.** A caller with a token, or on an unsecured node one that calls a stream method, is not paced. Its flood stays within the heap, but slows the others.
