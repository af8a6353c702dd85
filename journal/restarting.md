# Restarting, and failing over

## A restart with 800,000 replicas

**Problem.** After `kill -9` a node should serve and be proven within 10 s. On a virtual machine of 8 cores, shared by three nodes, the registry and the load, `bin/streamlift bench restart` took 11 to 13 s, and
40 s with `--small`. The last 9 s of the 12 were the comparison with peers.

**Avoiding the work.** Both of these were reasoned, and not built.

- *Digests of ranges.* Both sides must still read every state to make them, unless storage kept a digest for each peer and range through every seal and merge. And under load the streams that differ are spread
  evenly by name: at one in a hundred, every range of a thousand differs.
- *Listing only what the peer changed since the node's last heartbeat.* That would do away with the walk. But a peer may have had an entry long before this node accepted it, so it is another rule than the one in
  `testing/spec/`, and needs the model first.

**What the profile showed**, with async-profiler on five of the cores:

| | cost | remedy |
|---|---|---|
| The peer looked at every name in its write buffer for every page | 60% of its scan | A buffer sorts its names when first asked, and then only new ones (`NameOrder`) |
| The node searched each run, and made one read, for each of 1.6 million summaries | 4.5 s of processor | One walk for a page, which searches again only across a gap (`loadRising`): about 1 s |
| A page of 1,024 took 8 ms, mostly waiting its turn in busy loops | 6 s | Pages of 4,096 |
| On one core, the [warm-up](warming-up.md) ran beside the recovery | A quarter of the core for 24 s, and the compiler's work for it | It waits for the comparison, or 30 s |

The rule is unchanged: every shared stream's summary is still held against the sealed state.

| seconds until | serving | proven |
|---|---|---|
| Before | 3.5, 3.4, 3.2 | 12.6, 11.9, 11.3 |
| All but the larger pages, with a quicker command line and [less inlining](one-core.md) | 2.9, 2.6 | 8.9, 8.6 |
| Those too | 2.5, 3.1, 2.9 | 6.1, 7.6, 6.9 |
| One core: before | 11.5 | 39.6 |
| The first two remedies and less inlining, under the profiler | 13.7 | 40.3 |
| The warm-up put off, likewise | 9.8 | 33.8 |
| Everything, with no profiler | 8.0 | **16.3** |

**Wrong guess.** That the comparison was what held up a node with one core. Making it four times cheaper changed nothing there: the loop had a fifth of the core, beside two compilers, the warm-up and the health check.
It still misses. Every second that it is down leaves more streams to be proven one by one, by cold code.

**A clean start** used to visit every state too, 5,000 a second, in case one had limits to apply. That took 0.7% of a core and garbage for minutes. A clean stop now writes in the identity file that there was nothing
to trim, and the next boot takes that back before it serves. A mark written whenever a limit is first learnt would spare a start after a crash as well, but must be durable before the state is, across loops; and
such a start reads every state anyway.

## What a failover waits for

Taking over was expected to be the cost, and the canvass, the recent ids and cold states were to be trimmed. On a machine that ran nothing else none of it was needed: with 270,000 streams led by the victim, at 30,000 appends/s,
the first append after a kill took 39 ms at the median and 309 at p99. The earlier figures of seconds came from an overloaded machine, and overload still gives them: at 80,000 appends/s, where this one serves
about 50,000, appends were waiting for seconds before any node was touched, and two million failed. Every check held.

A leader that goes without a word costs the timers. In the simulator, over 100 seeds, in ms:

| | least | median | most |
|---|---|---|---|
| The members had heard from it in the last 20 s, and miss it when the client does | 710 | 740 | 770 |
| The same, and one has a slow disk | 740 | 780 | 820 |
| They had not, and begin to ping it only when the client comes to them | 1,470 | 1,530 | 1,560 |

The last row is the price of idle nodes that do not ping. It leaves 0.4 s for everything else, and may be how one append on 80 machines took 2,114 ms. That was not reproduced. The timers were left alone, since
shorter ones would take a stalled loop for dead.
