# A node was ready before it had caught up

**Found by** an outside test of waves and statuses, at 70ac8b2b.

**How it showed.** A node that had missed 240 MiB started while another member was down. `/readyz` passed while it lacked 6,400 events.

**Cause.** A replica's state says only whether all members are in sync. With one down that is never so, and the leader then named no member as lagging.

**Fix.** A leader stays until its live members have everything. So a member lags if that leader says so, or if the stream has had no leader since the member returned. Leaders also name the dead members that they pass over, and the registry heeds the last report of a node that is down.

**First attempt.** It had only the first rule, and left 3 of 12 streams short: those whose leader was the node that was down. No follower knows what another has missed.

**The same on Kubernetes.** By a reading of its controller, a rolling update of a parallel set takes a pod while a lower one is down. The sets now use `OnDelete`, and pods are evicted under their disruption budgets. That was not run on a real cluster.

**Tests.** The first two in `StatusTest`.

**Cost.** A node that missed events of a leader which is now down stays unready until that leader is back, retired or replaced. It serves meanwhile, but a Kubernetes service sends it no new clients.
