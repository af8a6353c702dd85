# A late mend replaced new events with abandoned ones

**Found by.** The outside review of `90fe847`.

**What.** A peer's answer to a request for damaged history was held up while the stream was lost, recovered by force and appended to. When it arrived, reads showed the old event in place of an acknowledged new one.

**Cause.** Committed events are the same on every replica, so a mend was stored whatever its sender's epoch. A forced recovery is the one thing that makes that untrue.

**Fix.** A mend is stored only if its sender's record names the same last recovery as the receiver's, and only by a copy that is in use. A copy that a recovery has passed over offers none.

**Test.** `LateMendTest`.

**Cost.** None.
