# A long search for a time started over at every retry

**Found by** an outside reading of [the index of times](read-from-a-time.md).

**How it showed.** In the test, a scan that needed more pages than one deadline allows was refused at every attempt. It was not shown on real processes.

**Cause.** The index has 16 ranges. With more stamps far out of order, a search scans about a sixteenth of the stream, and a retry began that again.

**Fix.** A client remembers which positions its last 1,024 failed searches had ruled out, until the stream is recovered. More ranges were not built: they would only move the limit, and every seal writes them.

**Test.** `UnfinishedSearchesTest`.

**Cost.** None. The command line is a new client each time, and needs a longer `--timeout` instead.
