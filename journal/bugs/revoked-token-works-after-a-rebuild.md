# A revoked token worked again after a rebuild or a salvage

**Found by** the authors of the rebuild, as a known limit.

**How it showed.** A token was revoked after the last export. The registry was lost and rebuilt, and the token opened the cluster again. The same held after a salvage, with the tokens taken from the last backup.

**Cause.** Nodes kept the table of tokens only in memory.

**Fix.** Each node saves the revoked tokens in `registry-members.revoked` whenever it hears of a new table. An inventory carries them into the rebuild, and a salvage into its manifest. Both give them to the new registry as revoked, so a later restore of settings cannot bring them back either. Release 0.4.0 ignores the file.

**Tests.** `RebuiltRegistryTest.aTokenThatWasRevokedAfterTheLastSaveStaysRevokedAfterARebuildOrASalvage`.

**What remains.** The revocation does not wait for those files, so one that no node had heard of when everything stopped is lost. After a restore from a backup alone, nothing is left that knows of a later revocation, so no fix is possible there, short of restoring no tokens.
