# Short streams escaped a wave's cap

**Found by** an outside test of waves and statuses, at 70ac8b2b.

**How it showed.** A node copied 8.8 MiB of streams of 15 KiB in 15 s, where the cap allowed 1.6.

**Cause.** A short stream goes joint at once. Its new members vote then, so its copy was charged as a repair.

**Fix.** The copy is charged to its move's job. Under a cap, only a log below 1 KiB skips the sync, and any other waits for grants.

**Rejected.** The charge alone. It comes a round trip to the registry after the start, and by then a thousand more moves may have begun.

**Tests.** `CapsTest.shortStreamsKeepToTheCapToo`: 3.0 MB in 10 s before, under a cap of 100 kB/s.

**Cost.** Under a cap, a stream of 1 to 16 KiB takes one more round trip to move.
