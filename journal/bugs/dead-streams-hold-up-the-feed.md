# A dead node's streams held up the whole feed

**Found by.** An outside test of the feed, by a model.

**How it showed.** A group was 30,000 streams behind, and one node of three was down. Readable streams came after 97 to 136 s, against 2 s. And when one of two dead nodes returned, its 100 streams waited for minutes behind 1,200 of the other.

**Cause.** Each unavailable stream held one of the few ordinary reads for its whole timeout of 3 s. All parked streams then shared one queue, which tried eight in 3 s.

**Fix.** A worker's read ends as soon as a node has named a quorum that the client cannot reach (`ClientCore.readUnlessDown`). The stream then waits with that quorum's others, and they are woken together when it is back (`Parked`). One of them is tried each second, in case the streams have gone elsewhere.

**Still open.** A stream that fails for another reason, while its nodes are up, still takes its timeout. So do the mirror's streams.

**Tests.** `FeedTest.manyStreamsOfADeadNodeHoldUpNeitherTheOthersNorThoseThatReturn`.
