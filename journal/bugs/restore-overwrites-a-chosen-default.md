# A restore overwrote a default factor of 1 that the operator had set

**Found by** an outside test of backups, by a model, at 23fa5ce3.

**How it showed.** The operator set a new cluster's default factor to 1, and a restore replaced it with the backup's 3.

**Cause.** The restore took the first value of a setting for "not set".

**Fix.** From cluster version 5 on, the registry notes that the default factor or the grace period has been set, and the restore asks it.

**Tests.** `SettingsBackupTest.aSettingThatWasSetToItsFirstValueStays`.
