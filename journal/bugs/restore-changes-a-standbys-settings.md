# A refused restore left its tokens and defaults on a standby

**Found by** an outside test of the mirror, by a model, at 23fa5ce3.

**How it showed.** `backup restore` on a standby failed for each stream, but installed the backup's tokens and defaults. A token that the source then revoked stayed valid there, and the stale default outlasted the promotion.

**Cause.** The command never asked whether the cluster was a standby.

**Fix.** It asks before any change. A token for a prefix may not see the standby's mark, so the restore of a stream also refuses a mirror's copy before it touches the record.

**Tests.** `StreamModesTest.aStandbyTakesNothingFromARestore`.
