# A recovery ended a standby's mirroring, or opened a half-restored stream

**Found by** a review of the design, by a model, at 23fa5ce3, and then reproduced on real processes. The manual had admitted that a recovered stream of a standby took appends.

**How it showed.** A standby's node started once without its volume, and then recovered its streams with nothing lost. They were no longer mirrored, and after a promotion that exited with 0 they refused appends as half restored. A recovery that lost events opened a standby's stream to applications, and a half-restored one too.

**Cause.** `RecoveryCommands.recover` replaced both cuts with the recovery's own, or kept only the unconfirmed one.

**Fix.** From cluster version 5 on, a recovery keeps both cuts if the stream is a standby's, or now ends below what its restore was to bring. The events that it lost will be copied again, so those cuts stay true. To open such a stream, the recovery gives way to a restore of the same epoch.

**Tests.** `RecoveryCommandsTest.recoveriesKeepAStreamShutUntilItsRestoreOrMirrorIsGivenUp`, `StreamModesTest.aRecoveryKeepsAStreamShutUntilItsRestoreEndsOrItsStandbyIsPromoted`, and `generations.pml` with `RECOVERY_DROPS_THE_CUTS`.

**Cost.** The registry does not know where a stream ends. So a stream whose restore had finished, but not been reset, is also shut by a recovery that loses restored events. A second restore or `confirm-reset --give-up-restore` opens it.
