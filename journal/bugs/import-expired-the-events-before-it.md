# An import expired the young events before it

**Found by** an outside test of backups, by a model.

**How it showed.** An export with `stored_at` was imported at the end of a live stream that kept events for a day. The stream lost three events that were seconds old.

**Cause.** Births and searches both take an old event to prove all before it old, and the leader took the births that it was sent.

**Fix.** The leader raises each imported birth to that of the stream's last event (`LastBirth`). The latest stamp would not do for that event's, since one stamp from the future would make every later import new. So it reads the event where that matters. Stand-ins that come by themselves are left as they are.

**Test.** `ImportTest.oldEventsThatFollowYoungOnesMakeThoseNoOlder`.

**Cost.** An import that may be older than the last event reads up to 16 KiB of the stream first.
