# A mirror that was held up applied an age limit that had been lifted

**Found by** a reading of the mirror, by a model. The simulator then showed it.

**How it showed.** A mirror saw a limit of 30 s at the source, and was paused before its change reached the standby. The limit was lifted, and a spare took over. When the change arrived 40 s later, the standby's event expired at once.

**Cause.** The change names the standby's epoch. But the spare had found both records without a limit, so it had changed nothing, and had allowed expiry up to the present.

**Fix.** A mirror first notes `Shortening` in the record, then surveys the source again, and changes the limit only in the note's epoch. A sweep that lists the note ends that epoch before it allows any expiry. One that lists the record before the note took its readings before that survey, when the limit still held.

| option | verdict |
|---|---|
| A node forgets its permit when it learns of a shorter limit | An application that sets limits all the time would stop all expiry. |
| The same for that stream alone | It needs state for each stream that outlasts evictions and moves. |
| The standby's record follows each epoch of the source | A wave would change every record of the standby. |

**Wrong guess.** The first attempt still failed the test. The spare listed the note, but then surveyed the leader, which had not heard of that epoch, and so found nothing to do. A check now names the epoch that the sweep has listed.

**Cost.** A shorter age limit takes three epochs on the standby instead of one, so a rollout of one takes longer to arrive. While the stream is being moved on the standby, the note waits for that, and so do its events. It needs cluster version 5.

**What stays.** A record has room for one note. A stream that has the note of a loss keeps that, and its limit is shortened as before.

**Test.** `StandbyNotesTest.anAgeLimitThatArrivesAfterTheSourceHasLiftedItTakesNoEvent`.
