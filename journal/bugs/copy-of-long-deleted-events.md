# A copy of long-deleted events made the wiped time false

**Found by.** The design of the wipe named the assumption, and a review of its journal listed it.

**How it shows.** A node that was sent deleted events took its time back by 15 minutes. If the sender had kept them for longer, as after a suspension, that time was still after their deletion.

**Cause.** Nothing records when a truncation was made.

**Fix.** The time goes back to before the events were appended, also on the disk. That is cautious: a wave that moves an old stream just after its truncation can make the target late until its next wipe, which now begins within 20 minutes. The sender's own wiped time would be a closer bound, but needs a new field in every piece. A crash in the half second before the node notices still loses the correction.

**Test.** `WipedTimeTest.deletedEventsThatTheirSenderKeptForLongTakeTheTimeBackToBeforeTheirDeletion`.
