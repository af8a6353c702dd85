# Wrong clocks

[Ages without a time of day](ages.md) has replaced this design.

**Problem.** A node's time of day followed the monotonic clock from its boot, and met the system's at no more than 5%. That kept a leap from making it forget ids. But a node that booted an hour slow,
before NTP had set the clock, stayed wrong for 20 hours after the system was right: its successor stored a retry again, and expired a fresh event. And since a stamp was never lower than the one before it, one stamp
from the future was copied to every later event, and the stream's `max_age` stopped. An outside check found the first with a shim around `clock_gettime`. The simulator could find neither: the slewing clock lived in `server`,
which it replaces, and any wrong clock anywhere switched off its checks of age for the rest of the seed.

**What needs which clock.** A stamp, and whether a read shows an event, go by the system's clock as it is. Ids in memory expire by the monotonic clock. Two things compare stamps with the time and cannot be undone:
leaving an id on disk as too old, and freeing an event. They use `IntervalClock`, which follows a step forward only once it has lasted 150 s. That keeps what the slewing clock gave, and costs at most 150 s.

**Options for a stamp from the future** (reasoned, not measured). A leader that finds the stream's last stamp far ahead cannot tell whether that clock was fast or its own is slow.

1. Keep stamps from falling, and note when an event was first seen. Clients would be shown the wrong time for good, and the note needs a clock that survives restarts.
2. Let stamps fall, and keep the binary search by time. This was the first idea, and it loses data: after a node that booted in 1970 has stamped one event, a probe that lands on it takes everything before it as expired.
3. Let stamps fall, and search from the first kept event onward. Safe, but the first `max_age` on a long stream would read all that it deletes while reads wait, and so would each replica.
4. Ask the registry or the peers what time it is. That puts them on the path of an append, and they can be wrong too.
5. Let stamps fall by more than 30 s only with a flag on the event. An unflagged event is no earlier than any before it, so the search may leap to it. Flagged ones are read in order.

**Chosen:** 5. Events expire in order, and one whose stamp is still in the future goes with the next one that has expired. The flag is a spare bit of the event's header, and the stream's latest stamp was already
in its state, so no stored format changes. The price is that after a stamp that is years ahead, that stream's events are all flagged, and each is read once more before it is freed.

**Loading ids under a wrong clock.** To a leader that is a year slow, the whole history is recent, and would not fit. So the loader also adds up the gaps between the chunks' own stamps, and stops at 150 s. It counts
at most 10 s for a gap, since that may be a step; this is where the limit of three steps in [guarantees.md](../docs/reference/guarantees.md#limits) comes from.

**The simulator** now boots nodes with clocks that are off by up to ten years. A wrong clock excuses only the streams on that node, only for the time that it was wrong, and for ages only by its own error (`WrongClocks`).
