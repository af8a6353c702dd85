# Mirrored events got wrong ages

**Found by** two outside tests, by models.

**How it showed.** After one event that was stamped a year ahead, a promoted standby showed 21,000 expired events. With the mirror's clock an hour fast, it showed events for an hour too long.

**Cause.** Births were left out where they matched the page's stamps, and the leader then went by the stream's latest stamp. Births were also times on the mirror's clock, which the leader subtracted from the earlier of two clocks.

**Fix.** `SourceAges` always sends births, made from the ages that the source's leader measured. The standby's leader subtracts them from the same clock.

Restores and imports still go by the earlier of the command's clock and the leader's. A third clock, the registry's, would outvote one slow machine. But it would also let one fast machine that runs both the registry and the command expire events early, and the leader cannot tell those cases apart.

**Test.** `MirrorStepsTest`: `oneEventFromTheFutureKeepsNoLaterPageYoung` and `agesArriveWhateverTheMirrorsClockSays`.
