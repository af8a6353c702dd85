# A standby counted an outage of its source towards its events' ages

**Found by** an outside test of the operator's tools, by a model, on real processes.

**How it showed.** The whole source was down for 90 s, which it does not count towards ages. Afterwards the standby deleted events that the source still showed. When their limit was lifted, the stream had diverged for good.

**Cause.** Ages are sent once, and each cluster counts on by its own clock.

**Fix.** Before each sweep, the mirror reads the age of its own group's record at the source (`SourceClock`). If that has grown by over two seconds less than the mirror has counted, the source was down. The last reading and the last 16 outages are in the mirror's report, so a new process goes on from them. They go to the standby's nodes with each permit to expire, and a stream's limit is stretched by the outages that lie within it.

| option | verdict |
|---|---|
| Hold every permit back by the outage | Events from after the outage would expire late too, for good or for as long as the longest limit. |
| Also date later events that much earlier | They would expire early after a promotion. |
| Copy each stream's first position at every sweep | It is exact, but surveys every stream with a limit each time. |
| Stretch each limit by the outages within it | Chosen. No event is born during an outage, so it is exact for both the earlier and the later ones. |

**Cost.** Two surveys for each sweep, and nothing expires on the standby while that stream is unavailable. An outage counts as having ended when the mirror noticed it. So if the mirror was down too, the events until its return expire late by the outage. A mirror that starts on a fast clock after a silence of over ten seconds takes its error for an outage, with the same effect.

**What stays.** A promoted cluster goes by its own clock, and so counts the outage. An outage of only the registry and one stream's nodes is not seen. An outage of the standby makes its events expire late, as in any cluster, so it shows events that the source has hidden. `MirrorIssues` shows the last.

**Test.** `StandbyNotesTest.anOutageOfTheSourceCountsTowardsNoAgeOnTheStandby`.
