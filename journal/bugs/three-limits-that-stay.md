# Three limits of the core that stay

**Found by** a review of the faults that the manual of 70ac8b2b admits. Each now has a test that is expected to fail.

**A reverted machine passes for a paused one** (`PutBackIssues`). Where nobody in reach heard more, [no fix is possible](machine-put-back-with-its-memory.md). Two further cases [were fixed later](reverted-machine-outwaits-its-peers.md).

**A lone survivor of the registry that lacks a command stops for good** (`lone-registry-survivor-stops-for-good`). [Going on cannot be made right](no-way-on-from-a-registry-that-is-behind.md). Its directory is marked unfit but not changed further, and no copy of it could serve either, since the same node would refuse that one too.
What `--trust-this-directory` spoils is only its use as a voter, should a newer directory turn up. That one has all of its records, and can be trusted alone. A salvage could take metadata and settings from the unfit directory, but could not say that they are the latest.

**A truncation that ended "unknown" lands later** (`RetentionIssues`). That is what "unknown" means, and no reader sees a deleted event return. To prevent it, a majority would have to store the intent first, and the next leader would then have to wait for the registry. Changes whose late effect would be wrong, such as conditional deletions, pay that price already. A request that is held up before it reaches any leader would land late even so. Its wait for a dead leader [was ended later](truncation-waits-for-its-dead-leader.md).
