# A cluster of slow machines was never healthy, and a restarted node never ready

**Found by** fault runs on saturated cores ([seeds 80115 and 90211](overload-that-remains.md)), and then in the simulator.

**How it showed.** With flushes of 0.3 s on every disk, every append was stored. Yet all nodes were "backlogged" for as long as the load lasted. A restarted node answered 503 at `/readyz` for good, so a load balancer sent it nothing, and a rollout never ended.

**Cause.** Readiness required fitness, which compares a node's delay with fixed limits. That suits choosing a leader, but it does not tell a backlog from a machine's steady pace.

**Fix.** A node also judges whether it keeps up (`KeepingUp`): it refuses nothing, holds no client back, reads its sockets in time, and leaves under 2% of requests open for a whole second. After 20 s of that it tells the registry that it is fit. A slow node does so only if most of its peers are not fit either. What nodes tell each other is unchanged, and so are the registry's rules and all messages.

**Not chosen.** Ignoring fitness wherever no node is fit would call an overloaded cluster healthy, and a restart in it safe. Such a cluster is still backlogged, which is true.

**A fault in the first version.** It compared one loop's count of requests with the window, which spans all loops and weighs large appends more. An outside test of overload so had a cluster called healthy while its client refused half of its appends of 50 kB.

**Tests.** `SlowClusterTest`, and `KeepingUpTest` for that fault.

**Cost.** A cluster may be healthy while its appends take up to a second. A restart that is called safe there may overload the survivors, which then refuse the excess.

## Nodes also stayed "catching up"

**How it showed.** In `faults run --extended --untimed --rate 300 --streams 1000 --seed 90302` on five saturated cores, five of six nodes were catching up for three minutes, though 98% of the requests succeeded.

**Wrong guess.** That the sweep for lagging replicas waited for the pacer. A logged run showed that sweeps took from 0.03 to under 2 s.

**Cause.** A sweep named every member of a stream whose leader was in an election, or in its first round after one. Each move and each change of retention brings an election, so on slow machines some loop nearly always found one.

**Fix.** While no peer has returned, such a stream counts only once sweeps have found it so for 1.5 s. A member that was lagging, away or full counts at once, as before. That run's first two recoveries took 68 and 116 s before, and 63 and 51 s after, once each on four cores. The last case of `SlowClusterTest` shows it.

**Cost.** A member that falls behind while it answers every ping is reported about 2 s later. That could already take 12 s.
