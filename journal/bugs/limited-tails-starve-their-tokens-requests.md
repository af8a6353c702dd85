# Tails that were catching up starved their token's requests

**Found by** an outside test of the manual, by a model.

**What.** Eight tails caught up under a limit of 200 KiB a second, and 11 to 24 of the same token's 31 tiny calls failed as `rate_limited`.

**Cause.** A paused tail goes on at the moment when the debt is paid, and overdraws again at once. A retry hardly ever arrived in between.

**Fix.** Requests have a second bucket with half the rate, which tails do not draw on. It admits a request while only tails keep the token in debt. The bytes still count against the whole limit, so the tails pause for longer. Pausing tails a little earlier would not do, since one delivery can overdraw by many seconds.

**Test.** `QuotaTest.tailsThatAreBehindAndRequestsBothGoOnWithinTheLimit`.
