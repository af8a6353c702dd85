# A dry run overstated the bytes of a few streams

**Found by** a review of the known issues.

**How it showed.** A wave of one stream with three small events was said to copy 52 MiB.

**Cause.** The registry knows only the size of each node's directory, with its journal and reserve, and divided that among the node's replicas.

**Fix.** For up to 1,000 streams the command asks the leaders (`MeasuredCopies`). Reporting the size of history in each heartbeat was not built: it changes a logged command, and would still give a small stream its large neighbours' average.
A leader's figure includes events that were deleted. The Java client's `dryRun` still gives the average, as it says.

**Test.** `CommandLineTest`, where it grows a stream with a wave.

**Cost.** Such a dry run wakes its streams, and waits up to 5 s for one that is down.
