# The mirror stopped saving tokens, and nothing but its log said so

**Found by** an outside test of the mirror, by a model.

**How it showed.** With over a megabyte of tokens, or after a tenant had left a default with a bad prefix, no revocation reached the standby. `mirror status` exited with 0, and a revoked token worked after the promotion. With `--prefix`, no token was saved at all.

**Cause.** The settings were one event, a failed save was only logged, and the mirror read them as a backup of a prefix does.

**Fix.** `MirroredSettings` saves in parts. The age of the last save counts in the sweep's lag, and a failure fails the status and holds both lags. A save no longer looks at the defaults of the one before. A mirror of a prefix saves all that bears on that prefix.

**Test.** `MirrorLagTest.settingsThatAreNotSavedCountAsLagAndAFailureIsNamed`, and `MirroredSettingsTest`.

**Cost.** A save in parts needs cluster version 5 on the standby.
