# gRPC reads beside full sets end idle tails

**Found by** an outside test of crowds. It is open, and `grpc-reads-end-idle-tails` shows it.

**How it shows.** On a heap of 256 MiB with 50,000 tails in sets, 100 gRPC readers of another stream end thousands of those tails. With 20,000 tails none failed.

**Cause.** All HTTP and gRPC callers share the native connection of the node's own client. The sets leave the ports little memory, so that connection is evicted for its unsent pages. Every tail then reopens at once, and many miss their deadline.

**Fix.** None has been tried. Sparing that connection alone would leave its pages unbounded, so the pages that gRPC reads are fetching must first get a bound of their own.
