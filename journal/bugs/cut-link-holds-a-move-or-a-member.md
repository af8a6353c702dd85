# One cut link kept a stream from moving, or a member behind, for ever

**Found by** a review of the known issues of 70ac8b2b.

**How it showed.** A stream at factor 1 never moved to a node that its owner could not reach, though other nodes reached both. An owner that had lost most of its peers could not be drained, even onto one that it did reach. And a follower that was cut from its leader alone never caught up, so the stream stayed on two disks.

**Causes.** Frames between nodes took only the direct link. And the registry gave an isolated node no jobs, not even for streams that nobody else could move.

**Fix.** A third node passes whole frames on (`PeerRelays`). A node seeks one when a link has been cut for 15 s and a move needs it, or for 60 s and the peer lags. It tries its peers in turn with a probe that must come back the same way. No rule of replication changes, since all of them allow for a network that loses and reorders. A sole owner that is up now gets its streams' jobs however few peers it reaches.

Relaying had been put off because failure detection, fencing and repair take a peer's answers as proof of the direct link. Pings now keep to that link, so all three are unchanged. Only the question whether a peer is worth sending to has a second answer.

**Not chosen.** Moving in two steps, by a node that reaches both, would put events on a node that `--onto` left out.

**First attempt.** The relay for a lagging member was sought once an event had been withheld from it. An event that is sent just before the cut is noticed is never withheld, so an idle stream stayed behind. It now goes by the node's report of lagging peers.

**What remains.** An owner that [reaches no node at all](waits-that-remain.md) cannot be drained. A stream that has its majority only through a relay is still counted as waiting.

**Test.** `PeerRelaysTest`.

**Cost.** The relay's first loop carries those frames, including a long history. Two new messages, which wait for `cluster finalize`.
