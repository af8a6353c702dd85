# Sealed states that decoded, and could not be sealed again

**What.** With a good checksum, a replica's state could name a floor beyond its commit point, a commit point that is no point of its log, or an event with a negative time. Each decoded, and
threw when the replica was next sealed. The first two need a disk that lies and keeps its checksums. The third, by reading, needed only an administrator: a salvaged event keeps the time that it is sent with,
and recovery would have met it again at every start.

**How found.** `NodeFuzzTest.anySealedState`, in five failures after 83 to 940,000 inputs. The older test had mutated states 50,000 times, but only decoded them.

**Fix.** Such a floor is damage, and such a time is malformed wherever events are decoded. Such a commit point is ignored: it can be learnt again, and a check that was wrong would otherwise cost a whole disk.

**What it taught.** Ask of what decodes that it can be used. I first answered one of the five by letting the test accept the broken invariant. Another way to the same fault soon followed, so I took that back.
