# A stream waited for a leader that lost packets

**Found by.** The outside review of `90fe847`.

**How it showed.** The review dropped up to 30% of the packets that one node received. Requests to streams at factor 3 then took 3 to 4.4 s, though the other two members were sound. In the simulator the slowest append took 8 s.

**Cause.** TCP turns a lost packet into a stall of 200 ms, which doubles with each further loss. Most stalls are shorter than the 600 ms after which peers take a node for down, and the node itself is neither late nor short of disk.
So it kept the lead, or was handed it back after two seconds without a long stall, and each request could meet a stall on its way there and again on the way to a majority.

**Fix.** Each node counts the gaps of 200 ms or more in each peer's pongs (`Stalls`), and says in every frame how it judges its own links (`Connectivity`). It is *sound* if some link has had no stall for ten seconds.
It is *lossy* if its links to at least two sound peers have each stalled twice in five seconds, and those outnumber its clean links. A lossy node hands over each stream that is asked for, is not handed any back,
and does not keep a candidate from passing the pre-vote. That lasts until those links have been clean for ten seconds. Elections and commits are as they were.

Load does not count, since a long queue makes pongs late but leaves no gaps, and a node disregards stalls while its own loops are late. One bad link is not two. Where the network is bad for all, no peer is sound.

**Tests.** `LossyNodeTest`, whose first test fails without the fix. The others cover one bad link, stalls on every link, and the return of the stream.
With real processes and 30% loss, 14 requests broke the review's bound in eleven episodes without the fix. With it, 2 did in nine episodes. Both are of the kind that is still open.

**Cost.** A peer frame is one byte longer. A node that sees a stall pings up to three more nodes for half a minute, since two followers otherwise have no link to judge. The first second or two of loss still delay requests.
Rare stalls on every link can fall on one node by chance: in 24 simulated runs of 70 s with loss everywhere, a leader gave its stream away once for that reason.

**Still open.** In the first seconds of loss, one client's connection can hang before the node has seen enough stalls. The client replaces it after 2 s, and a lost greeting costs a second more: two requests took 3.2 and 3.4 s, and that is their likely cause.
Replacing it sooner would send a briefly paused node its appends twice, which `SuspectLinkTest` forbids. The simulator does not show it: in 40 runs of the first ten seconds of loss, no append was seen to take 3 s.

The review also dropped every packet of over 1,000 bytes. A connection then hangs at its first large message. If that is a client's, while the peers' small acknowledgements get through,
the leader has no stalls, and the client is sent back to it until a new connection works. Requests took up to 3.3 s. To the nodes this looks like one client's bad link, which must depose nobody, and a follower does not forward requests.
A client that [loses one healthy node](../../docs/known-issues.md) met the same. Such a client is now [relayed](../relaying.md) (`PartialCutTest`).
