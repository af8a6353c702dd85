# A new request broke the connection to a server of the older release

- **Found by** an outside test of upgrades, by a model, between 0.3.0 and 0.4.0.
- **How it showed.** One erasure that came too early ended "unknown" and not refused, and 9% to 36% of other callers' appends ended "unknown" too.
- **Cause.** Only the receiver checked the version. An older one cannot read the request, and closes a connection that all HTTP callers share. Each caller of this release's new requests tested the cluster's version by itself, and nothing made the next one do so.
- **Fix.** One table, `NeededVersion`, lists the requests that the last release cannot read. The Java client and the link to the registry compare it with the release in the receiver's greeting, and answer in its place. Nodes and the registry compare it with the cluster's version. [The choices](../needed-versions.md) are in the journal.
- **Tests.** `NeededVersionTest`, and `RollingUpgradeTest`, which sends each such request to every node of a mixed cluster under load.
