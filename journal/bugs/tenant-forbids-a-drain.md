# A tenant could forbid the operator's drain and rebalance

Found by an outside test of the operator's tools, by a model.

**How it showed.** A token for `a/` raised an empty prefix to factor 4 on four nodes, and every `node drain` was refused. Its paused wave with `--onto` made `rebalance` fail.

**The cause.** A drain already cancelled a tenant's wave that stood in its way, but nobody had applied that rule to the default which such a wave leaves, or to a rebalance.

**The fix.** From cluster version 5, a drain lowers tenants' defaults to the nodes that are left, and a rebalance cancels their waves with `--onto`.
The same test had a lead that we confirmed: a wave over a prefix with a default skipped the check for room, so a token could gain one default with each wave, until their list no longer fitted a frame. Such a wave is now refused once the token is over its share.

**What stays.** A drain is still refused if streams really have as many replicas as the cluster has nodes, whoever gave them those. Going on would take replicas that a stream was given, and only the operator can decide that, with a wave. That takes a cluster of at most five nodes.

**Tests.** `TenantsTest`.
