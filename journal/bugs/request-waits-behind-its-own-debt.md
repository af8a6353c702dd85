# A request of over twice a token's limit of bytes never passed

**Found by** outside tests of the promises and of the TypeScript client, by models.

**What.** Under a limit of 100 KiB a second, an append of 400 KB got 429 however long its token had been idle. So did the request that reopens 2,500 tails at another node, and they all ended.

**Cause.** A large HTTP body was charged, and then waited up to a second for a turn. No turn was given while the token was in debt.

**Fix.** A body that has been admitted waits only for room, and passes reads that wait for the debt. A question for heads with their last events had the same fault, and now overlooks its own charge.

**Test.** `QuotaTest.noRequestWaitsBehindItsOwnDebt`.
