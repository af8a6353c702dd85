# A Java worker on a narrow link never caught up

**Found by.** An outside test of the clients, by a model.

**How it showed.** A worker was 48 MB behind on a link of 10 Mbit/s, which is 40 s of data. After 150 s it had received 179 MB and handled 76 of 800 streams.

**Cause.** It began up to 1,024 reads at once, each with a timeout of 3 s. A page that came later was thrown away and asked for again.

**Fix.** A congestion window bounds the bytes that its reads ask for (`ReadWindow`). A longer timeout would have let an unavailable stream hold its place for longer.

**Limits.** Each partition may always have one read, so hundreds of partitions with large pages can still overfill such a link.

**Tests.** `ReadWindowTest`.
