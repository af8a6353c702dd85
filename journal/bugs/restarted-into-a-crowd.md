# A node that was restarted under load stayed down

**Not fixed.**

**What.** A two-core node with 262,000 streams at factor 1, 43,000 subscriptions and 272 client connections was killed, and started again 20 s later. It served after 5 s. Ten seconds on it was refusing requests, and
the registry went on listing it as down for five minutes, while `/healthz` said that it served. It reached its limit of 16,000 connections. At one look 6,500 had been closed by the other end and not yet by it, many with bytes unread.
It refused 40,000 requests a second, completed 27 appends, and flushed about once. The machine was full: 50,000 packets a second came in, the network's tunnel took 0.4 core and the host 0.5, and the loop got 0.13.

It recovered when it was cut off from the clients for 20 s, and then carried the same load.

**The cause is inferred, not shown.** Clients seem to give up on a silent connection and open another, with all their subscriptions, faster than the node gets through the old ones. So it spends itself on requests that nobody waits for.

**How found.** By [the faults at full size](../../docs/results/machines.md#faults-and-the-outage-at-full-size), at 5a50ba5. Another node, killed later in that run for 30 s, came back by itself, as did those at half size, with 96 client connections.
In the run before, a node that fell behind with no restart nearly doubled its connections, and got out after a minute.

**What it taught.** [Retries of requests](retries-keep-a-cluster-down.md) had been bounded, and no test had enough clients to show what reconnections do.
