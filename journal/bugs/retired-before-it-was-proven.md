# A leader retired before it had proven itself

**What.** Once idle leaders retired at the end of a turn, a leader that was woken only because its own replica was in doubt looked idle: it had not yet
asked for the round that proves it. It retired, the sweep woke it again, and it stayed unproven.

**How found.** The simulator, 3 seeds in 8,000: "unproven 90 s after all faults ended".

**Fix.** A term is not idle while its own replica needs anyone.

**What it taught.** Work that used to be found at the first tick has to be found at once when there may be no first tick.
