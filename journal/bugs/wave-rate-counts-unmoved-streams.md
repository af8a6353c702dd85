# A wave's rate counted streams that it had not moved

**How it showed.** `wave status` divided `upgraded` by the wave's age. That count includes the streams that were at the goal already, and those that are created there during the wave.
Ten seconds into a wave of all streams, five million of which an earlier wave had upgraded, it would say 500,000 a second, and about a minute left. The console's recent rate counted the new streams, which also hid a stall.

**Fix.** The registry counts the promotions that take a wave's own streams to its goal. The command line and the console work out their rates from that. `upgraded` means what it did.

**Rejected.** Subtracting the count at the start is not enough: a sweep takes minutes to find it, begins again when another wave overlaps, and misses new streams. And the count could not join the wave's status,
which the first release's client decodes, so it has requests of its own.

**Tests.** `WaveCountingTest`, `CommandLineTest`, and the console's stalled wave.
