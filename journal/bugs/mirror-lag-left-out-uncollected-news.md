# The mirror's lag left out news that had not reached the feed

**Found by** an outside test of the mirror, by a model.

**How it showed.** A node of the source lost its links to the others, and went on serving at factor 1. A minute after the last write both lags were under 5 s, and the promotion lost 200 of 200 events. A leader's crash hid its last events for half a minute.

**Cause.** The lag was measured from the feed's partitions, and the collector passes over a silent node.

**Fix.** The mirror asks every node how old its unconfirmed news is, and has all of them audit their replicas after any loss. [The evidence for the lag](../mirror-evidence.md) has the options.

**Test.** The first four cases of `MirrorLagTest`. `MirrorStormTest` now holds the lag against every acknowledgement, with no allowance, also while the source fails.

**Cost.** The lag grows while any node of the source is down and not retired, even if its streams have other replicas. After a node's start, every node seals all its replicas once. A source at cluster version 4 keeps the old lag, and the status says so.
