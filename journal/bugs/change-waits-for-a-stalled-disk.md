# A change of retention has no deadline while its leader's disk stalls

**How it showed.** Simulator seed 9400949 left such a request unanswered for 10 s. The simulator has only lately begun to time answers on a stalled disk.

**Cause.** The leader flushes its doubt about the record before it asks the registry, and nothing times the call out meanwhile. No answer is wrong: the client ends the attempt as unknown.

**Still open.** No fix has been tried. The ordinary deadline of 1.5 s would also cut short changes that wait for a slow registry, so it should cover only the flush. `FrozenStreamIssues` shows it.
