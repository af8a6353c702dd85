# Checking the promises from outside

**Problem.** The simulator shares its author's idea of the system, and has no real disks, sockets or registry processes. The fault
runs were written from the documents alone, to catch what it cannot. Results are in `docs/results/fault-runs.md`.

**Choices**, reasoned and not measured against each other.

- *No search for a linearization.* Events are unique and every answer names positions, so the sequence can be built directly. That is
  what lets five million requests be checked in half a minute, and it names the two answers that contradict each other.
- *Record first, judge later.* A saved record can be checked again when a check changes, without a new run that might be luckier.
- *Excuses from facts in the record.* Keeping factor-1 streams away from harmed disks would have been simpler, but would leave "never
  comes back shorter" untested. The price is that over a third of a long run's streams end as lost.

**Checks that were wrong.** Each was replaced, and nothing else in the runs was eased.

1. *"At the end no stream is moving."* A stream that is lost in mid-move stays so, as `StreamCondition` says. Now every moving stream
   must be a lost one.
2. *SSE readers with no idle timeout.* After the first true power loss, 17 waited for good on connections that nobody had closed. The
   server sends a comment every 15 s, but no document said so. Now one does, and readers of remote nodes resume after 40 s of silence.
   A node that sends comments but no events is still caught, and local runs still have no timeout.
3. *"Any unknown during a single fault is an outage."* The client documents a prompt "unknown" for an append that expects a position
   beyond the end after a broken connection. Only that case is now allowed, and it must still come within 5 s.

**Review of those three**, by someone who wrote none of them.

1. As strict as the promises: each stream's own record is checked too, and only an excused loss may be left in mid-move. The registry
   has since stopped listing lost streams as moving, so the first form of the check is back.
2. As strict as a reader can be: it cannot tell a dead machine from a mute one. With `--connect`, a live node that sent neither events nor
   comments would pass, so that part of P7 rests on the local runs. Resumed tails are still checked for gaps, repeats and catching up.
3. **Too loose, and tightened.** It allowed *any* "unknown", even with no fault, for a position beyond what was known beforehand. Now the
   answer must be that very conflict, name a fresh end short of the position, and come during a fault.

**Faults that missed.** `slightly_old_disk` at first almost never reached the rules it was meant for: the registry recognised the disk,
presumably by the heartbeat that follows a pause. Cutting the node from the registry just before made 4 of 23 pass for good disks, and
letting the cut take hold first, 8 of 13. A node can outlive a full disk for 25 s, so it is now also started on one. The verdict counts
such outcomes, which is how both were noticed.
