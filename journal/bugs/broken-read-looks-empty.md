# A gRPC read that broke off looked like an empty or a shorter stream

**Found by** reading, after [an evicted read](evicted-read-looks-empty.md) had looked empty. A proxy that broke the connection after a read's headers then showed it: 14 of 48 reads of 50 events by the stock Node.js client ended with no event and no error.
A proxy that resets the call with NO_ERROR or CANCEL does the same, and after some events it makes the stream look shorter.

**Cause.** That client reads through the Rust client, which is built on tonic 0.13 and hyper 1.6. Its HTTP library reports those breaks as a clean end of the body. tonic then finds no trailers and goes by the HTTP status, and it takes 200 for success.

**Options.**

| | |
|---|---|
| Send a status before the break | It mended evictions, but a broken connection carries nothing. |
| Send a tiny data frame with the headers | Not built. It would narrow the gap, but a break can come between any two frames, and it does nothing for a reset. |
| Put a failing `grpc-status` in the headers, and OK in the trailers | Not built. tonic returns a failure in the headers at once. |
| **Answer with another HTTP status** | tonic goes by the trailers if they come, and otherwise takes every status but 200 for an error. |

**Fix.** A read of that client is answered with status 202. The gRPC specification asks for 200, and other clients insist on it, so only a request that looks like the Rust client's gets 202 (`RustClient`). It has neither `user-agent` nor `grpc-accept-encoding`, and it has the header `requires-leader` or that client's HTTP/2 window of 2 MiB. The first form asked only for the two absences, which a hand-written caller has too. None of the 48 reads then ended without an error.

**Cost.** It departs from the specification, for one client. Behind a proxy that adds either header, that client has the fault again, and so it has behind any proxy of HTTP/2 if it prefers followers. A proxy that removes both from another client's requests would make its reads fail.

**Test.** `KurrentTest.aReadThatBreaksOffFails`. All four of its cases fail without the fix.
