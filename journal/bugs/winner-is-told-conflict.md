# The winner of a position was told that it had lost

**Found by.** The outside review of `90fe847`.

**What.** An append with an expected position was stored, and its event was later deleted and freed. A retry was then told of a conflict, which means "not stored".
Over gRPC, a late retry of a "no stream" append that had created a deleted stream anew was told the same, though its event was still there.

**Cause.** Once ids are forgotten, a retry is known by the event at its expected position. Where that had been freed, the leader assumed that it was someone else's. For "no stream", only position 0 was compared.

**Fix.** The leader answers "unknown", and the client passes that on without retrying. "No stream" is also compared where the last deletion left the stream, and still creates a deleted stream anew. The simulator no longer excuses such a conflict.

**Tests.** `StoredAppendIsToldConflictTest`, `NoStreamTest`.

**Cost.** A writer that really did lose, and whose expected position has since been freed, now gets "unknown" too, and must read the stream's end. That includes "no stream" on a stream that exists and has had its first events freed.
