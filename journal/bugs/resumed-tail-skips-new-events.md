# A resumed tail skipped events after its stream got shorter

**Found by.** The outside review of `90fe847`.

**What.** A subscriber had been given positions 0 to 5. The stream then lost some of them, to an old disk or a forced recovery, and gave their positions to new events. The tail resumed at 6 with no error, and never saw the new ones.

**Cause.** A resumed tail named only a position, and one beyond the end simply waited.

**Fix.** The client sends the id and time of its last event, and the leader compares them with the event that it keeps there before it opens the tail. The leader also says where the stream ends, and the client ends a tail that had reached a later position.
A tail that has been given nothing, such as one from the end, has no event to compare, so it ends if the record shows a new forced recovery. All of these end with "lost". So does one whose last event has been deleted, or may have expired.
The HTTP and gRPC tails resume through the same client. A `Last-Event-ID` beyond the end is answered "lost" as well.

A subscription that is asked to start beyond the end still waits, as stock KurrentDB clients expect, unless the stream has ever been recovered by force. That exception covers a gRPC client that subscribes again from its last revision, which at first was left to wait and skip.

**What is left.** A new subscription knows only its position, so it cannot tell that a stream has shrunk and grown past that position again (`TailIssues`). That includes an SSE reconnect by `Last-Event-ID`, and a gRPC one by revision.
A subscriber that read up to that position before the recovery sends the same bytes as one that did so after it. An SSE id could carry more, but is promised to be the position, and gRPC has no field for it. Refusing every start at or beyond the recovery's cut would end sound tails of that stream for good.

**A hole in the first fix.** An event that had gone was not compared, and the tail was let through. On a stream that keeps only its last events, a subscriber thus went on after a recovery with no word that the events it had been given were lost.

**Test.** `ResumedTailTest`, and `HttpTest` for `Last-Event-ID`.

**Cost.** `Subscribe` and `Subscribed` changed on the wire. Each resumed tail reads one event, from the disk if the stream is idle. If that event is damaged in every copy, the tail ends with an error, where it used to go on. A forced recovery ends every tail of a stream that has an age limit, even if it lost nothing. On a stream that was ever recovered, a tail cannot start beyond the end, and the simulator now accepts "lost" for such a start.

**Later.** What was left is [fixed by epochs and a confirmation](../recovering-streams.md#tails), and its tests are in `ResumedTailTest`.
