# A revoked token worked again after a rebuild, once its room had been needed

**Found by** an outside test of [the fix that has nodes save revocations](revoked-token-works-after-a-rebuild.md), by a model.

**How it showed.** A cluster had had 1,000 tokens. After the last export, a leaked token was revoked and its successor was made. After a rebuild or a salvage, the leaked token was valid.

**Cause.** A full table forgets its oldest revoked token at the next creation, and a node's file mirrored the table. The nodes of a plain cluster saved nothing, since they never fetched the table.

**Fix.** A node keeps forgotten revocations, and the valid tokens too (`RememberedTokens`). It reads the file at its start. A token that vanishes from a full table before its expiry counts as revoked, so the node need not have seen the table in between. Plain nodes fetch the table too.
The file holds 1,000 tokens, or more if that would leave fewer than 100 revocations, so that a salvage's revocations leave room for the valid ones, and a restore now brings those back first.

**Found in the fix.** The restore first judged expiry by the time of the backup, so a token that had expired since could take the last place of a valid one. An outside test showed it. It now goes by the present (`SettingsBackupTest.aTokenThatHasExpiredSinceTheBackupIsRestoredAfterTheValidOnes`).

**Not chosen.** Saving only the valid ids and the newest id has no bound to reach. But a salvage hands revocations to the new registry as whole tokens, and an absent id has no digest.

**Cost.** A node's directory now holds the hashes of valid tokens, as a backup does.

**What remains.** A revocation is forgotten after about 1,000 later ones, less the number of valid tokens, or after 100.

**Test.** `RevokedTokensFileTest`.
