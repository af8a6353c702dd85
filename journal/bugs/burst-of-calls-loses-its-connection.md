# A gRPC client that opened thousands of calls at once could lose its whole connection

**How it showed.** On a busy machine, `KurrentTest` waited in vain for most of 5,000 stalled subscriptions to be evicted one by one. Their HTTP/2 session had been closed.

**A wrong guess.** A recent change that makes reads yield to appends was suspected. The first release showed the same timeline, second for second.

**Cause.** A connection is charged for unsent frames that flow control does not govern, beyond 64 KiB, so that answers to pings cannot pile up. The headers of 5,000 calls are such frames, and Netty counts about a hundred bytes more for each buffer.
While the memory was full, that charge could be chosen for eviction, which closes the connection. It also counted frames that only waited for the server's own late flush.

**Fix.** The server flushes before it charges, and allows 512 bytes for each open call, which the limit on calls bounds.

| four clusters at once on four cores, each opening 5,000 subscriptions again and again for 100 s | connections lost | rounds finished |
|---|---|---|
| Before | 2 of 2 | 1 |
| Flushing first | 1 of 2 | 11 |
| With the allowance too | 0 of 4 | 26 |

**Tests.** `GrpcServerTest.aCallerThatReadsIsNotChargedForFramesThatTheServerHasYetToFlush` and `aCallerThatOpensThousandsOfCallsBeforeItReadsTheirHeadersKeepsItsConnection`.
