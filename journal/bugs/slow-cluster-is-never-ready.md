# A cluster of slow machines was never healthy, and a restarted node never ready

**Found by** fault runs on saturated cores ([seeds 80115 and 90211](overload-that-remains.md)), and then in the simulator.

**How it showed.** With flushes of 0.3 s on every disk, every append was stored. Yet all nodes were "backlogged" for as long as the load lasted. A restarted node answered 503 at `/readyz` for good, so a load balancer sent it nothing, and a rollout never ended.

**Cause.** Readiness required fitness, which compares a node's delay with fixed limits. That suits choosing a leader, but it does not tell a backlog from a machine's steady pace.

**Fix.** A node also judges whether it keeps up (`KeepingUp`): it refuses nothing, holds no client back, reads its sockets in time, and leaves under 2% of requests open for a whole second. After 20 s of that it tells the registry that it is fit. A slow node does so only if most of its peers are not fit either. What nodes tell each other is unchanged, and so are the registry's rules and all messages.

**Not chosen.** Ignoring fitness wherever no node is fit would call an overloaded cluster healthy, and a restart in it safe. Such a cluster is still backlogged, which is true.

**Test.** `SlowClusterTest`.

**Cost.** A cluster may be healthy while its appends take up to a second. A restart that is called safe there may overload the survivors, which then refuse the excess.
