# A salvage on a machine with a slow clock expired young events

**Found by** an outside test of the operator's tools, by a model, at 23fa5ce3.

**How it showed.** One machine was two hours slow, and its node stamped events under a limit of one hour. The salvage ran on that machine. It and the restore exited with 0, and all ten streams of that node were empty.

**Cause.** The stamps fitted the salvage's own clock, so it saved no births. A backup has the registry's clock as a second one, and a salvage had none.

**Fix.** It goes by the latest of its own time of day and that of each directory's node, which is counted from the node's start by its age clock.

**Tests.** `SalvagedExpiryTest.aSalvageOnAMachineWithASlowClockSavesYoungEventsAsYoung`.
