# A digest of the registry's state

Members could diverge unnoticed. The leader now logs a chained checksum, and a member whose own differs stops. The leader wins, since clients were answered from its state. `DivergenceCheckTest` shows it.

Checksums of raw rows or of writes were rejected by reasoning: members that took over the first release's rows at different positions hold one state in different bytes. The cost is not measured.

**What failed.** Digests begin at `cluster finalize`. In a real run on a cluster that 70ac8b2b had let diverge, the rolling upgrade changed the leader first, and 10 of 30 streams vanished. [The heartbeats in the log](bugs/diverged-member-leads-during-the-upgrade.md) now cover that time.
