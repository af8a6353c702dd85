# The Python client could not recognise two errors

**Found by** an outside test of what the project assumes of other software, at 70ac8b2b.

**How it showed.** The errors for a tombstoned stream and for a deletion's conflict lacked the words that this client looks for. Its source was read, and it was not run.

**Cause.** It ignores the trailers, and matches KurrentDB's wording.

**Fix.** Both messages have those words.

**Tests.** `ProblemTest`.

**Cost.** The two texts change. Their statuses and trailers do not.
