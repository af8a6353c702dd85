# The promise check excused too much

- **Found by** a review of the code, by a model.
- **How it showed.** It did not. A product that broke these promises would have passed.

| excuse | now |
|---|---|
| After the first wrong clock of a run, no event's time was checked. | Each time must be what some node's clock showed during the append, with the errors that were then in force. |
| Nor was a read from a time on a stream whose times fell, or that had lost events. | It is compared with every event that it passed over. |
| Nor whether a backup or a standby had the first events of a stream with an age limit. | It always is. |
| An event could outlive its age by the sum of all servers' downtimes. | Only by the time for which at least one node was down. |
| 7 counted every failed attempt, 21 every slow tail, and 82 every deletion that ended "unknown", compared or not. | They count only comparisons. |
| A standby could lack events whose age limit had been lifted. | It may not, since the mirror now says when events expire. |
| If no backup succeeded among faults, that episode judged nothing. | It makes one after the faults, and judges that. |

The first form of the new check of times failed seven events of a real run. A leader whose clock was 40 s slow had repeated its stream's latest time, as the guarantees allow for up to 30 s. The check allows exactly that, and only once a clock has been wrong.

**Tests.** `CLOCK_LIES`, "aged backup" and "long expired" in `doctored.py`, and `test_only_comparisons_are_counted`.
