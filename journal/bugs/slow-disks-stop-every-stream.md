# Disks that were all slow stopped every stream

**Found by** a search in the simulator for time limits that throw progress away.

**How it showed.** Three nodes led nine streams, each written three times a second. With flushes of 0.6 s on every disk, nearly all 1,800 appends of a minute were stored. With 0.8 s 491 were, or 9 if a node was dead, and with 1.4 s none. Hundreds of elections failed. At 1.4 s a wave also stopped streams at factor 1.

**Cause.** Two limits assumed that some other member would be quicker.

- A leader or candidate gave up after 1.2 s without progress. An election takes two flushes in turn, and each waits for the one under way. Every failed election wrote new promises, which kept the disks busy for the next.
- A node counted as stalled once a batch had waited for a second, though the disk was completing the flushes ahead of it. A stalled node gives up its elections, even as a stream's only member.

**Fix.** `CheckQuorum` gives up at 1.2 s only if most members have lately answered in a quarter of the time that it has waited, and otherwise after 8 s at the latest. A disk has stalled when it completes no flush for a second. After two slow flushes in a row it is allowed twice their length, up to 3 s.

**First attempt.** It counted the second from the last flush, but never allowed more. That cured flushes of up to a second, and left longer ones as they were.

**Test.** `SlowQuorumTest`, with flushes of up to 1.8 s. At that length, and with a node dead, 2 of 1,200 appends still end "unknown", for no known reason. That case never stored them all, and allows four failures; the others allow none. Its last test shows that one such disk still delays no append by 2 s. This was not run on real disks.

**Cost.** A slow disk that then hangs is noticed up to 2 s later. Peers tell the waits of their disks only after `cluster finalize`, so the first half of the fix needs that.

**Left as it is.** Flushes of over 3 s count as stalls, so a stream with most of its members on such disks takes no appends while that lasts. A move of a stream that is being written was aborted again and again where a round trip took over half a second. Its appends were stored meanwhile.

**Since then.** [Slower flushes and the failed appends](slower-flushes-stop-every-stream.md) have been fixed, and so has [the move](written-stream-does-not-move-over-long-links.md).
