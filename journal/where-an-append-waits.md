# Seeing where an append waits

**Problem.** A node had one histogram, of the whole time in the leader. It could not say whether a slow append had waited for the loop, the disk or a peer, and each study patched in its own tracing.

**Options.**

- *Tell each append of its flush.* That needs a hook in every path that commits, and those were being rewritten.
- *Trace a sample.* The slowest thousandth is what matters, and a sample misses it.
- **Chosen:** a shard remembers when its last 1,024 batches were submitted and flushed (`RecentFlushes`). When an append is answered, the first batch submitted after its write is its own, and is usually one or two steps back. An append pays one more reading of the clock and four more counts.

Time inside a socket cannot be seen without the kernel's timestamps. The lateness of the tick samples it instead, since a timer waits for the loop just as input does.

**What it showed at once.** In `bench` an append hardly waits for its loop (0.1 ms at the median), and the journal's flush takes 0.9 ms, with a p99 of 4 to 6 in a wave. The same flush alone takes 0.17 ms: eight nodes on one machine fill the queue of its one virtual disk.
Direct I/O and `O_DSYNC` were timed again, and saved 0.01 ms.
