# Expired events returned or stayed after the upgrade, and reads were refused

**Found by** an outside test of the upgrade from fc342921, in five forms.

| how it showed | cause |
|---|---|
| After a clock had once jumped ahead, all later events showed again for a whole limit. | Events that were flagged as out of order counted as born at the upgrade. |
| A move showed three hidden events again for 19 s. | The doubt ended by the leader's clock, but the ages came from the sender's. |
| A node that started 45 s late kept its events 45 s longer. | The registry gave a clock that had never been reported the age 0. |
| After the registry's clock had been a month fast, each restart had reads refused for 26 s. | The bound was capped anew at each boot, and applied to new events too. |
| `GET /retention` and heads took a first position back. | Only reads checked the doubt. |

**Fix.** One rule replaces the end of the doubt by a node's clock. An event of the first release has no mark of birth, on whichever node it is, and goes by its own stamp.
If it was due before the old nodes stopped, nothing shows or counts it until it has expired. No other event is ever in doubt.
`TimeSearch` takes wrong stamps as that release did, and a late node's clock starts with the time since the upgrade.
The node's own bound no longer moves with its boots, and a bound from before the last agreed time is ignored, so a very slow clock ends no doubt.

**Not chosen.** Doubting every event by its stamp alone would refuse reads for a whole limit after one slow clock had stamped a new event. Refusing the flagged events, instead of expiring them, would refuse for as long as the limit.

**Tests.** `UpgradeAfterWrongClockTest`, `ReleasedDataTest.whatExpiredWhileTheNodesOutlivedTheirRegistryNeverShowsAgain`, `FirstReleaseEndTest.aNodeThatStartsLateIsToldOfTheTimeSinceTheUpgrade` and `UpgradeDoubtsTest.aSlowClockEndsNoDoubt`.

**Cost.** Flagged events are read one by one as they expire. Heads, backups and `GET /retention` now wait with the reads. The ages of a copy use a field that was always 0, which 70ac8b2b ignores.
