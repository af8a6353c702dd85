# A small append overtook a large one in a BatchAppend

**Found by** an outside test of the connectors, at 70ac8b2b.

**How it showed.** The Node.js client made an append of 3.6 MB and then a small one, without waiting. The small one was stored first.

**Cause.** The client splits an append at 3 MiB, and sends other appends between the parts. An append took its place in its stream's line only with its last part.

**Fix.** It takes its place with its first part, and loses it at its deadline or when the caller has sent all.
What waits behind an unfinished append does not count towards holding the caller back, or the missing part could never arrive. The port's memory still bounds it.

**Tests.** The first two cases of `BatchOrderTest`, and one in `streams.test.js`.

**Cost.** An append that its caller never finishes holds up that caller's later appends to the stream until its deadline.
