# A recovery after a rebuild undid deletions, and applied a lifted limit

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** The registry was rebuilt without a node, and its streams were recovered from its latest directory. Truncated and deleted events showed again, a stream that was deleted for good served, and a limit that had been lifted deleted seven events.

**Cause.** A recovery went by the registry's record alone. That came from an export, and the rebuild had raised its epoch by a million, so it looked the newest.

**Fix.** `SkippedEpochs` has the rule for both the rebuild and the recovery. The skip is a fixed step, so the distance between two epochs shows which record was the later before it, also in a registry that 0.4.0 rebuilt. `stream recover` sends a later record to the registry as `MergeLateRecord` before it plans. Before `cluster finalize` the stream stays lost, and the command says why.

**Tests.** `SkippedEpochsTest` and `RebuiltRegistryTest.aDirectoryThatTurnsUpLateBringsItsDeletionsAndLimits`.
