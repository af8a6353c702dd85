# A salvage can bring back a history that an earlier recovery gave up

**What.** **Not fixed**, and now a [limit](../../docs/guarantees.md#limits). A lost stream was started again empty, by force. A disk was copied just before it dropped the 8 old events. The stream took 12 new ones, was lost
again, and was salvaged from that copy. It then had the 8 old events, at positions where readers had seen others.

**How found.** Seed 1021551 at 1dc18a0: `bin/streamlift sim --seeds 1021551 --stream d/79`. It reports an end inside an append, but every append was whole, and the node kept exactly the chosen copy.
The checker took a copy for a prefix of the present history, and so held an old append against an end of the new one. That check [was replaced](../stricter-checks.md).

**The real command** would have preferred a live copy there, by its rank. By reading: with no live copy it takes such a directory without a warning, and among several it takes the longest, not the latest.

**What it taught.** A forced recovery forks a stream, and old disks can hold the other branch.
