# A backup succeeded at a path where no command found it

**Found by** an outside test of the libraries, by a model, at 23fa5ce3.

**How it showed.** On SeaweedFS, `backup create` under a path with a backslash exited with 0, and `verify` said that there was no backup.

**Cause.** That server takes such keys, but does not list them, and no run checked that.

**Fix.** A run fails unless a listing shows the generation that it has just claimed. Refusing backslashes would have broken servers that take them, and missed the next odd character.

**Tests.** `FlakyBucketTest.aRunFailsWhereNoListingShowsItsGeneration`.
