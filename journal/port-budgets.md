# Sharing a port's connections and memory among callers

## The problem

Every port had limits, and all but one worked by refusing whoever came next. That protects the node, but not its callers: the
first to fill a limit keeps it. An outside check showed that nine unfinished requests, for a path that does not exist, made every
HTTP append fail with 503.

To see how wide the class was, we wrote ten attacks (`SmallHeapTest`) and ran them against the old code, on a secured node with a
heap of 256 MiB. For that run the numbers of connections were raised to just above the old limits, and the test's patience was cut to 15 s.

| the attacker holds | token | what happened to another caller, before |
|---|---|---|
| 3,100 HTTP and 16,100 native connections, in mid-handshake | none | Its connection was closed during the handshake |
| 3,100 connections with unfinished headers | none | The same |
| 24,000 idle Gossip calls | none | Its gRPC read got no events |
| 9,000 Gossip calls with unfinished messages | none | Served |
| 3,100 idle connections | its own | Its connection was closed during the handshake |
| 140 unfinished appends | its own | 503 |
| 30 unread HTTP reads and 30 unread tails | its own | 503 |
| 340 unfinished native frames | its own | Its append of 500 KB timed out |
| 100 native connections, each with 20 unread pages | its own | **The node ran out of direct memory** |
| 400 gRPC subscriptions, on sockets that are not read | its own | **The node ran out of heap** |

The one attack that failed met the one limit that evicted, [gRPC's memory](grpc.md#memory). All ten now leave the other caller served.

## The decision

One class, `Budget`, replaces the three kinds of accounting that HTTP, gRPC and the native port had, and gives the registry's
ports their first. When it is full it evicts. [limits.md](../docs/reference/limits.md) has the rule. These options were weighed by
reasoning, not measured:

- **Deadlines for headers and bodies.** They bound how long one request holds on, but an attacker just starts another, and a tight deadline
  hurts slow networks. With eviction, a slow request holds only what nobody else needs, so none was added.
- **A quota for each token or address.** It does nothing for the reported case, in which attacker and victim have one address and no token. It also
  holds a node's only application to a fraction of the node.
- **Evict the stalest, whoever holds it.** An attacker who keeps opening new things is never the stalest. So the caller is chosen first, by how much it holds.
- **Always evict anonymous callers first.** Every connection begins anonymous, so a token that had filled the port would have each newcomer evict itself.
  Anonymous callers therefore keep an eighth.
- **One budget for all ports.** Native answers are outside the heap and the others are in it, and a flood at the HTTP port should not cost a native
  client anything. The class is shared, and the instances are not.

A request that is being served may take effect, so it can be neither refused nor freed. Its memory is *pinned*. A pin may take only half of what is
not yet pinned, which refuses large requests before small ones. This is the dynamic threshold that network switches use for shared buffers.

On the native port an ordinary request does not touch a budget's lock: a connection is charged only beyond 16 KiB, and progress is one plain write.
That replaced two updates of a shared atomic for each batch of answers. The effect on latency was not measured.

## What went wrong on the way

- **Evicting is not freeing.** Netty keeps a reset stream, and all the data queued for it, until the reset has been written, and a caller that does not
  read can prevent that. This is most likely how the old code ran out of heap while its gauge could not pass 64 MiB. The first fix closed the connection if the reset was not
  written within 5 s, and meanwhile stopped that caller from taking more. On a node with no tokens the well-behaved caller had the same address, and its tail got nothing more.
  The stream is now closed locally as soon as it is reset.
- **Limits that ignore the heap.** 16,000 connections with an allowance of 64 KiB each are a gigabyte. The counts and the budgets now follow the heap's size.
- The secured tests at first seemed to show a leak of 300 to 600 connections. It was the test: each probe of `/metrics` had a TLS socket factory of its own, so its connection was kept and never reused.

## What is left

Rates are not limited: a flood of handshakes or of cheap requests takes processor time from everyone. The kernel's socket buffers are not counted.
HTTP and gRPC callers reach the cluster through one client of the node's, so the core sees them as one caller.

## What a review found

A reader who had not written the budgets reproduced five faults in them, and one in the budget for event ids. None lost data.

| fault | fix |
|---|---|
| Large native frames and gRPC messages were evicted by age, so the one nearest its end went first. With 24 senders of 4 MiB frames and a budget of 64 MiB, none finished, where 49 had before the budgets. | Each part counts as progress, and 74 finish. |
| With far more senders than fit, all were making progress, and still none finished. | The largest request that is still growing is spared. Refusing the newcomer instead would have let one caller who trickles lock out everyone at its address. |
| A stranger's burst of gRPC calls had another caller's connection closed, after only nine calls of its own. | Calls are turned away one by one, and only 1,000 in a row close a connection. |
| A registry member's Raft connection could be evicted from the port's memory. | It is pinned. |
| An import into many streams filled the budget for ids with entries that no retry needs, and a hot stream was refused. | Those entries stay in the budget's first half. |
