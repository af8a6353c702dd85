# Imported events outlive their age limit where times fall (open)

**Found by** outside tests of imports and of restores.

**How it shows.** A year of 20,000 events is imported, with one in fifty dated 1970. An age of 300 days then takes none of them. And after one event that a fast clock stamped, a restore counts all later ones as new.

**Cause.** No imported event counts as older than one before it. A birth is stored as an offset from the event's own time, so each time that falls costs two marks. Beyond 128, marks are merged and keep the larger offset.

**Options.** These were reasoned through, and none was built.

| option | what stands against it |
|---|---|
| More marks | It only moves the bound, and every replica holds them. |
| No mark for an event whose time falls | `TimeSearch` and `IdLoader` take one old event to prove all before it old. They would expire young events, and forget recent ids. |
| A second offset in each mark, for the events' own times, which only a search from the front uses | It is the likeliest. It changes the marks on disk and between nodes, and after a truncation the latest time before the front is no longer known. |

**Test.** `testing/known-issues/imported-events-outlive-their-age`, which is expected to fail.
