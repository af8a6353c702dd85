# A rollout of limits reached the feed's and the mirror's own streams

Found by an outside test of leads that had no script, by a model, in three scripts.

**How it showed.** `stream defaults --prefix '$' --max-age ... --existing` expired a resting group's checkpoints, and on a standby the mirror's last report, after which it could not be promoted. A token that administered only `$feed/` could cut the partitions to one notice in the same way, although it may not truncate them.

**The cause.** Each command had its own list of streams to pass over. Backups knew the feed's and the mirror's, waves knew the feed's, and rollouts knew neither.

**The fix.** `InternalStreams` is the one definition. From cluster version 5 no default for retention applies to such a stream, and a wave to factor 1 or 2 spares the mirror's as it did the feed's. Before `cluster finalize`, a leader of this release hands out no such change either, so a rollout over those names waits until then.

**Tests.** `InternalStreamsTest.aRolloutOfLimitsPassesOverThem` and `onlyAWaveThatNamesThemTakesTheirReplicas`.
