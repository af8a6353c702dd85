# An event that was stamped in the future showed again when its time came

**Found by.** `OneWrongMachineTest`, with seed 4.

**How it showed.** A leader's clock stepped a minute forward, and it stamped an event before the registry had overruled that. The event expired together with the next one. Half a minute later both showed again.

**Cause.** An event expires with the next one only while its stamp is over 30 s in the future. Once it no longer was, it looked young and held back those after it.

**Fix.** A leader flags an event whose stamp is more than 30 s past the early end of its time. A flagged event expires with the next one at any time.

**Test.** `OneWrongClockTest.anEventThatWasStampedAheadDoesNotShowAgainWhenItsTimeComes`.

**Cost.** A spare bit of the event's header. Events from older versions lack it, and are judged as before.

**Not chosen.** Letting every expired event take all before it needs no flag. But one stamp from the past, as when most clocks are slow, would then delete the whole stream.
