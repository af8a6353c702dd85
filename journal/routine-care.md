# Routine care: drains, native libraries and small traps

These came from trials of the product from outside, each with a script that failed at the first release.

**Taking a drain back.** Cancelling a running drain freed its node, but one that was done could not be cancelled, so a node that had been drained for a repair stayed empty for good. Cancelling now works on the node's latest
drain even if it is done, and the wave then reads "cancelled", since "done" tells an operator that the node can go. Waves are forgotten after a thousand more, so `node undrain` does the same by name. It also starts a rebalance.
The registry does not do that by itself, since a rebalance can be refused, and moves streams that were placed on purpose.

**A `noexec` temporary directory.** RocksDB unpacks a library of 17 MB there at each start, and a killed member leaves it behind. Netty does the same for epoll and BoringSSL, and goes on without them if it cannot.

| option | verdict |
|---|---|
| Unpack under the data directory | Hardened machines often mount that `noexec` too, so it would break installations that work. |
| Unpack at build time, into `lib/native` | Chosen. All three libraries look on `java.library.path` first, so nothing is unpacked at a start. It adds 38 MB to an installation, for x86-64 and ARM. |

**The console's verdict.** It skipped latency below 1,000 appends in ten seconds, and took the median second's p99, so three seconds in ten with a median of 800 ms were "safe" too. It now judges any number of appends, and takes
the higher of that median and what the true p99 must at least be. The worst second alone would have warned of every straggler.

**The phantom node.** The warm-up runs the node's classes in a simulated cluster, and their loggers are static. Passing a logger through the core would have fixed the one line that showed; muting the thread fixes those to come.

**Closing Ratis** can deadlock (RATIS-2719; read about, not reproduced). A member restarts Ratis inside its process, so it would have hung while looking alive. It now halts after 30 s.
