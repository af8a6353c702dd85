# After a failover, an idle tail got an event up to 10 s late

**Found by.** The outside review of `90fe847`.

**What.** The leader died just after it had committed an event with one follower. One of 5,000 idle tails resumed at the other follower, and got that event after 8.8 s.

**Cause.** A member holds a resumed tail without an election if its own log has nothing more for it, and opens it in the background within 8 s. Nothing told it that its log was short.

**Fix.** Between one and two seconds after it begins to hold a tail, it asks the other members whether they have a later event or know of a leader. Any answer opens the tail. The background opening remains, for a question that is lost.

**Test.** `HeldTailTest`.

**Cost.** A new message between nodes. After a failover, each other survivor loads the replicas of held tails within 2 s instead of 8 s.
