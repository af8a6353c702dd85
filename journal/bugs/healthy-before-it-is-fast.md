# After a restart of everything, the cluster says that it is healthy before it is fast

**Open.**

**What.** Every process was killed and started again, under load, on one machine of 8 cores. The nodes served after 15 s, and the status showed them all proven after 27 s. But requests to settled
streams still took seconds: the median was 5 s at 18 s after the start and 0.5 s at 28 s, and the slowest took over 2 s until 34 s. The next episode, one link cut one way, began at 28 s, and 37 requests
in it took over the 5 s allowed, up to 7.9 s. All but one came from the client that has a single connection to each node.

After the run's second such restart, every process answered `/healthz`, then one did not within a second, and then all did again. The run takes that for a failure to recover, and ended there.

**How found.** The 30-minute fault run of seed 43 at 4e15bab. Seed 22 failed too, in the episode after such a restart: a node was cut off 23 s after it, and 11 requests took 5.0 to 5.5 s,
through all three clients. Its record was not looked at for a backlog. Four other seeds passed.

**Cause.** Not established. The record shows a backlog that was there before the link was cut, and was shrinking. Nine new JVMs and the load share the cores, so slowness is to be expected, but nobody
has looked at whether the backlog waits in the nodes or in [the client's window](../client-overload.md), or at what the cut link added.

**What it taught.** "Up and proven" is what an operator waits for before the next step, and it says nothing of a backlog.
