# Retries kept a cluster down, and spread one node's trouble to all

**What.** Nine one-core machines were given Hearthline's load. The opening of 43,000 subscriptions on each, with cold caches, put some of them behind,
and the cluster never came back: in the next 80 s it answered about a third of the appends. A node that was behind refused up to 50,000
requests a second, ten times the new ones, and had no time left to catch up. After a second of refusals a client also tries the other nodes, so each
healthy one answered 16,000 redirects a second and asked the registry about them.

Loading the history had already shown the same. All that the loader had in flight piled up at whichever node was slowest, and the machines
that loaded sent about 250 MB/s each, of which 5 to 10 were stored.

**How found.** By the first run on separate machines. On one large machine no node had been short of processor for long enough.

**Fix.** Each call already backed off, to four attempts a second. That bounds nothing when calls keep coming and each lives for 30 s. Repeats now draw on a ration
for each quorum (`RetryBudgets`), which refills with success. `RoutingTest` has both cases. The loader also keeps a window for each node.

**What it taught.** A refusal is not free: on these machines it costs the node most of what the answer would have. And the simulator cannot
find such a thing, because work takes no time there.
