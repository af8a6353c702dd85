# Busy tails starved the quiet ones of their connection or token

**Found by** reading the records of [the run at full size](../full-size-of-0.5.0.md#bugs-that-it-showed), second by second.

**How it showed.** From second 312, one runner was so starved by its host that the median of its own lag was 9 to 328 ms, and it took a third of its hot stream's events. That explains the 279,230 late deliveries of that stream, which came from three of its 16 tails. No other runner saw anything, so the subscriber's machine held those events, and not the node.
But 171 deliveries of ordinary streams were over 30 s late in the same seconds. That is about 7 a second, and one connection to one node carried about 9.

**Cause.** A node sends no events while a connection has 2 MiB unsent, or while its token is in debt. A tail that was refused asked again at each commit of its stream, at each credit and at each tick. So a hot tail asked thousands of times a second and a quiet one 20 times, and the hot one took the room as it appeared. The quiet one was served only by luck.

**Fix.** A connection counts how often it has filled up, and a token how often it has gone into debt. A tail that is still waiting after that count has changed has been passed over. It may then have one delivery while the connection holds under 6 MiB, and the debt is under a quarter of a second's worth. The rule needs no queue, so it also works between tails on different loops.

| MB that busy tails got while a quiet one waited for an event | before | after |
|---|---|---|
| 12 tails of a hot stream, to a client that reads slowly | 20, 59 and 24 | 3 to 16, in 12 waits |
| One such tail, under a limit of 1 MiB a second | 0.5, 1.1 and 7.5 | at most 0.5, in 12 waits |

An outside test of that fix, by a model, then showed that Java tails still silenced the HTTP tails of their token, which got nothing for 91 s. Those, gRPC subscriptions and the feed's HTTP workers now follow the same rule in `QuotaUser`. One that has been passed over may send 64 KiB, or one batch, from a second before the debt is paid.

**What failed.** The first design gave every tail one delivery in each round, between 2 and 3 MiB. Busy tails used their turns to fill that zone, and a socket drains over a megabyte at a time, so a tick often missed it. One wait in twelve was 95 MB.

**Cost.** A slow client's connection can hold 4 MiB more. One that takes nothing holds no more than before, since it never fills a second time. A connection that has room does no more work than one comparison for each frame. That was not timed.

**Tests.** `QuotaTest.answersThatAskSeldomGetTheirTurnsBesideATailThatTakesEachByteAtOnce`, and `QuietTailTest`. Of the latter, the first case failed without the fix, and the second exceeded its bound.
