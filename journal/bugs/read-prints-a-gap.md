# `read` printed a gap, and exited 0

**Found by.** The outside review of `90fe847`.

**How it showed.** A stream was truncated between two pages of `read`, which went from event 999 to event 4000. It also exited 0 when its output could not be written.

**Cause.** The command did not check that a page began where the last had ended, and took a failed write for a reader that had seen enough.

**Fix.** It stops at the gap with an error. `read` and `tail` exit 1 if they cannot write, and `tail`, which may skip deleted events, says so on standard error.

**Tests.** `CommandOutputTest.aReadEndsWithAnErrorWhereItsNextEventsHaveBeenDeleted` and `aReadThatCannotWriteFails`.

**Cost.** A closed pipe cannot be told from a full disk, so `read | head` may now end with that error too.
