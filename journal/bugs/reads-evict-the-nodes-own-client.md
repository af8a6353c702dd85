# gRPC reads beside full sets ended idle tails

**Found by** an outside test of crowds.

**How it showed.** On a heap of 256 MiB with 50,000 tails in sets, 100 gRPC readers of another stream ended thousands of those tails. With 20,000 tails none failed.

**Cause.** All HTTP and gRPC callers share the native connection of the node's own client. The core begins some 20 MB of reads while that connection is still writable. The sets leave the ports less than that, so it was evicted for its unsent pages.
Every tail then reopened at once, and many missed their deadline. Any native client with many reads could lose its connection in the same way.

**Fix.** A page that would take a connection beyond 1 MiB unsent becomes a refusal, unless the native port has room to spare: it must stay within a quarter of what the ports have not pinned. Every release's client retries a refused read.
The script that showed the bug went from 16 evictions and 10,525 failed tails to none of either, in two runs.

Three designs were dropped before they were built. Sparing that connection would leave its pages unbounded. A queue for gRPC's fetches would let the reads of a dead node's streams hold up all others, and would not cover HTTP or other nodes' clients.
With a second connection for tails, the first would still be evicted, and its appends with it.

**Test.** `TransportTest.pagesThatFindNoRoomAreRefusedAndTheirClientStays`.

**Cost.** A refused page was read for nothing. With no sets, crowds of 20 and 100 readers took about as long as before over HTTP and gRPC, in one run each on 256 MiB and 1 GiB.
A hundred such gRPC reads at once still exceed the memory for gRPC on the smaller heap, and most of those calls are evicted, as before.

**Found in the fix.** Beside 108 readers of large pages on a heap of 128 MiB, an outside test had 6 of 14 reads of one event refused. Pages of up to 2 KiB are now always sent.
