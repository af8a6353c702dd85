# A standby deleted events by limits that the source had lifted

**Found by** an outside test of the mirror, by a model. The age limit was a known issue.

**How it showed.** A mirror's change of a count arrived late, after a spare had copied 50 more events, and deleted 41 of them. A standby that was cut off went on expiring events after their age limit had been lifted.

**Cause.** A change named only the epoch, which imports do not raise. And the standby judged ages by its own clock.

**Fix.** A change of limits also names the stream's end. A standby's nodes judge ages as of the last sweep that compared all limits. See [the mirror's steps](../mirror-steps.md).

**Test.** `MirrorStepsTest`: `aLateChangeOfLimitsTakesNoEventsThatCameAfterIt` and `eventsExpireOnTheStandbyOnlyOnceTheMirrorHasSeenThatTheirLimitStillHolds`. `MirrorStormTest` now lifts age limits.

**Cost.** Events stay on the standby for one sweep longer than at the source, and for as long as no mirror runs.
