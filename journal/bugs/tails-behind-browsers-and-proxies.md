# A browser's tail closed for good, and one behind nginx was silent

**Found by.** An outside review of `fc342921`, with Node.js's `EventSource` and nginx.

**What.** A tail that could not open was answered 503. The HTML standard makes every status but 200 final, so an outage of over 20 s closed an `EventSource` for good.
Behind nginx with TLS, events stayed in nginx's buffer. A tail was also sent in chunks to HTTP/1.0, which has none; pages and errors had no `Cache-Control`; and gossip named the inner port behind a port mapping.

**Fix.** Whatever would answer a tail with 503 now answers 200, one `event: error` and a `retry:` of 1 to 3 s, at random. That is done in one place, where answers are sent, so it covers a node that is starting and a token that cannot be checked yet.
Tails send `X-Accel-Buffering: no`, and every answer `Cache-Control: no-store`. The advertised HTTP port follows the advertised native one, unless `--advertise-http` gives another.

**Rejected.** Closing the connection with no answer also makes a browser retry, but a proxy turns it into 502. Keeping 503 for callers that do not look like browsers would need a guess from their headers.
Holding the tail open through the outage would break the promise that it ends after 10 s, which lets a reader try another node.

**Tests.** `HttpApiTest.aTailThatCannotOpenJustNowEndsInAWayThatAnEventSourceRetries` and `noAnswerMayBeCached`, `HttpTest.aTailForHttp10HasNoChunksAndTellsProxiesNotToBufferIt`, `HttpAddressTest`.

**Cost.** A status of 200 no longer shows that a tail has opened. The node's metrics still count such an answer as a 503.
