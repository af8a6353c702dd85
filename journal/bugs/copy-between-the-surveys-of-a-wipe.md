# A wipe forgot a copy that came while it waited

**Found by** seed 952456 of the simulator.

**How it showed.** A node said that its wipe covered a moment by which an event had been truncated, and a history file still had that event.

**Cause.** A wipe that finds young deleted events waits four minutes, and surveys again for those that were born before its first survey. It took every event that had been deleted before the round to be among them. But a copy brings its own dates, and a date may be later than the truth. Here the source had got the events late, and the copy came 2.9 s after the first survey.
The node did note that deleted events had been copied in, which takes back its word. The second survey then overwrote that note, as the first rightly does.

**Fix.** If the second survey leaves any deleted event, the note stands, and the next round covers the copy. The wait is also half a second longer, since a date may be that much later than an event's arrival.

**Test.** `ErasureTest.deletedEventsThatComeWhileAWipeWaitsForOthersAreNotCalledWiped` fails without it.

**Cost.** A wipe during a wave of truncated streams is more often repeated before it covers the moment that was asked for.
