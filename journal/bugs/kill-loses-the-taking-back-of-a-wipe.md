# A kill lost the taking back of a wipe's time

**Found by** a reading of the wipe, by a model. The simulator then showed it.

**How it showed.** A node was sent events that had been deleted 40 minutes before, and was killed as soon as its journal had them. After its start it claimed a wipe of 16 minutes ago.

**Cause.** The events went to the journal at once, but the saved time was lowered only at the wiper's next tick.

**Fix.** The shard lowers the saved time itself, and storage holds its batches and seals until that is durable (`ShardStorage.takeBackWipeFirst`). Distrusting the saved time after every crash would have been simpler, but each crash would then have cost a whole wipe.

**Cost.** That shard's appends wait for the rewrite of one small file. It happens only when a copy brings gone events that are older than the saved time, which is at least 15 minutes back, and older than any before them. The first gone events after a start also wait for one read of that file. The wipe's own tasks now run on the threads for clients' reads, so that this does not queue behind a wave. It was not timed.

**Test.** `WipedTimeTest.evenIfTheNodeIsKilledAsSoonAsItHasThem`.
