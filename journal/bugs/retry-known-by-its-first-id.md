# An append that shared only its first id with an old one was acknowledged and not stored

**What.** Before a leader reports a conflict, it looks at the expected position, in case the append is a retry whose ids have been forgotten. It compared only the first event. So `a b c`, sent at position 0 to a stream
of `a x y`, was acknowledged at 0 to 3, and `b` and `c` were never stored.

**How found.** By an outside check, on real processes. The simulator's clients never reuse an id in another append, so no seed could show it.

**Fix.** All the ids are compared, a page at a time. Any difference is a conflict.

**What it taught.** The rule for a retry was written twice, for the table in memory and for the log, and the second copy assumed a well-behaved client.
