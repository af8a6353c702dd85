# A slow clock made a dead mirror look well

**Found by** an outside test of the mirror, by a model.

**How it showed.** On a machine that was ten minutes slow, `mirror status` exited with 0 and showed a lag of 0.2 s, 40 s after the mirror had died.

**Cause.** A report's age was the difference of two machines' times of day.

**Fix.** `StoredReport` goes by the age clock of the leader of `$mirror/reports`. Each report has a reading of that clock from before it was made, so a write that is held up hides nothing. That clock misses a stop of the whole standby, so a time of day that disagrees makes the command wait for the next report, and may add to the lag of a mirror that is already silent.

**Test.** `StoredReportTest`.

**Cost.** Each report costs one more request to the standby.
