# Imported events outlived their age limit where times fall

**Found by** an outside test of imports.

**How it showed.** A year of 20,000 events was imported, with one in fifty dated 1970. An age of 300 days then took none of them.

**Cause.** No imported event counts as older than one before it. A birth is stored as an offset from the event's own time, so each time that falls cost two marks. Beyond 128, marks are merged and keep the larger offset.

**Options.** Only the last was built.

| option | what stands against it |
|---|---|
| More marks | It only moves the bound, and every replica holds them. |
| Each event goes by its own time, and expiry stops at the first young one | A truncation or a count that passes the last right time would expire all the slow ones behind it. And `TimeSearch` and `IdLoader` take one old event to prove all before it old. |
| A second offset in each mark | It changes the marks on disk and between nodes. |
| A flag in the event says that it is as old as the one before | See the cost. The flag travels with every copy and backup, and older clients ignore it. |

**Fix.** Once a stream has 32 marks, its leader flags such events as *undated*, and they get no marks. To all but `TimeSearch` their birth is when they were stored on that node, which is never too early. The search passes them with the event before.
An event that is young enough to be retried is never flagged, so the loading of ids needs no change.

**Test.** `ImportTest.anAgeTakesExactlyWhatIsDueThoughTimesFallAgainAndAgain`.

**Cost.** The flag waits for the third cluster version. A run of undated events is read from end to end when it expires. If a deletion takes the event before it, the run goes with the next dated event, and so late.
