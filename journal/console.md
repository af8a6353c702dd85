# The console: where the cluster's append p99 comes from

**The problem.** The first page must plot a wave's progress beside append p99, also for someone who opens it an hour into the
wave, on up to 1,000 nodes of one core. Nodes counted appends but did not time them, and nothing remembered anything.

Only the last option was built. The others were turned down by reasoning, not measured.

| option | why not |
|---|---|
| The page polls, and remembers what it has seen | Whoever comes late sees nothing, and above all not what was usual before the wave. |
| Each node keeps its own past, and the console's node asks them all | A thousand connections and requests for each look, from a node with one core. The past of a dead node, which is the interesting one, goes with it. |
| Nodes report to the registry's leader, beside the log | A second message, where packets are the budget, and the past is gone at each change of leader. |
| Require Prometheus | Something more to install. It is still the answer for more than a day. |
| **A histogram in each heartbeat** | Chosen. |

Heartbeats go through the registry's log anyway, so every member adds up the same timeline, and a new leader carries on. It stays in
memory: storing it would put a write on every tick for figures that nothing depends on. A member that restarts begins again from nothing.

Histograms, not percentiles, since those cannot be combined: with 2% of appends on one slow node the cluster's p99 is that node's, and
no average says so. The 45 buckets are round numbers, so that Prometheus gets the very same ones. Within a bucket we interpolate, which can be a third off.

**What it costs**, in thread time on a busy 32-core machine, from a throw-away loop. It was not measured end to end.

| | |
|---|---|
| An append: one more reading of the clock, and a bucket | 35 ns |
| A heartbeat: idle; with 900 appends spread around 2 ms | 5 bytes; 47 bytes |
| Each member, adding up 1,000 such nodes | 0.3 to 0.5 ms a second |

**What it cannot see.** The clock starts when a shard takes the append up. Waiting in a socket, the network, and a client's retries are
not in it. So the page also counts requests that were turned away, and an append that times out is in the histogram. In one small demo on a
machine with several times more work than cores, the page showed a p99 of 37 ms before the wave and 218 ms in it, where the clients measured about 45 and 400 to 500.

## Smaller choices

- **No framework and no build.** The jar serves the files as written. One function makes elements, from text only; the content policy
  forbids turning any string into markup, so a slip there throws instead of running.
- **The cluster's metrics have a path of their own.** On every node's `/metrics` they would cost the registry a census for each node scraped.
- **Other sites are told by `Sec-Fetch-Site` and `Origin`,** not by demanding a JSON content type, which would break `curl -d`. A site that points
  its own name at 127.0.0.1 passes both, so a node on loopback without tokens also checks `Host`.

## What using it showed

- The first real wave made the verdict throw: `flatMap` does not flatten a generator. Worse, a page that stops being drawn keeps
  its last verdict, which may be "safe". Any uncaught error now replaces the page.
- With a node frozen, the headline said "held up" while the wave's card said "2 s left", from the rate of the streams that could move. A wave with an obstacle now
  has no estimate.
- Among 1,000 nodes the one that was down came first in its zone, which was two screens down. Nodes in trouble now have a table of their own, on top.
