# Two of three copies stayed in one zone for good, in a healthy cluster

**Found by.** The outside review of `90fe847`.

**What.** With zones a, a, b and c, the node in c was restarted. Every stream created meanwhile got a, a, b and kept that. No status showed it, and the loss of zone a lost them all. A shrink or a rebalance could do the same.

**Cause.** Zones counted only when a node was added to a quorum, and then only among the nodes that were up. They were no part of health, of repair or of a wave's goal, and a shrink kept the first members.

**Fix.** A stream that spans fewer zones than it could is now degraded, keeps an upgrade from being done, and is mended by repair. A shrink keeps the zones, and a rebalance is refused while a zone is down. See [registry.md](../../docs/design/registry.md#placement).

**Test.** `ZonesTest`.

**Cost.** When a cluster with fewer zones than its factor gains a zone, repair starts to move copies there without being asked. An upgrade may wait for a zone that is down, for up to the grace period.

**Later.** The exception for waves with `--onto` [was too wide](onto-excuses-other-streams.md).
