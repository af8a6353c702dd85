# A recovery showed again, unasked, what a count had hidden

**How it showed.** A stream kept its last event. Two of its three disks were lost, and the third lacked that event. `stream recover` brought the stream back with the event before, which readers had already seen gone. The outside review found it, as a promise that a documented limit took back.

**Cause.** A count is measured from the end, and the end was lost.

**No recovery can get this right by itself.** Take a count of 1, and a surviving copy that ends with event 0. In one history event 1 was committed on the disks that are lost, and event 0 must stay hidden. In the other there never was an event 1, and event 0 was acknowledged and must be kept.
The record and every surviving disk are the same in both. To tell them apart, the end would have to reach the registry or every replica before each answer, and the stream would stop with either.

**Fix.** The command no longer guesses. It leaves such a stream lost, names the events in doubt, and asks. `--on-count hide` records them as gone, and [holds off retries](retry-after-a-recovery.md) of the lost ones, so nothing that was hidden shows again.
`--on-count show` keeps them, and says that they may have been hidden. That is right where the operator knows the copy to be whole, or would rather have the events.

**Tests.** `SalvageTest.aStreamWithACountIsRecoveredOnlyInTheWayThatTheOperatorChooses` on real processes, and `RetentionTest.anEventThatACountHasHiddenStaysHiddenAfterARecovery`, which is the first case with that choice made.

**Cost.** One more question for the operator, for every stream with a count, even if its copy is whole. A script that recovers such streams must give the option.
