# An evicted gRPC read looked like an empty stream

**Found by** an outside test of the ports' memory. In a crowd, one read of 3,000 events through the stock Node.js client ended with no event and no error. Over 7,000 more did not repeat it.

**Cause.** A read that was evicted as it charged its first page had sent its headers, and then sent only a reset. The client's Rust bridge takes a call that has already been reset when it first looks at the headers for one with an empty body. A mock server showed that 3 times of 3 when both frames came in one packet, and never when they were 300 ms apart.

**Wrong guesses.** The first was a reset with CANCEL, which that client's HTTP library is believed to take for a clean end. Reads are never evicted with that code. The second was that trailers with OK could follow a dropped page, but an evicted call sends nothing more.

**Fix.** A call that has sent only its headers is sent its status before the reset, past flow control. With those frames from the mock, the client threw RESOURCE_EXHAUSTED 5 times of 5.

**Test.** `GrpcServerTest.aCallThatIsEvictedBeforeItsFirstMessageGetsAStatusAheadOfTheReset`, which fails without the fix. The crowd was too poor a trigger to show anything by passing.
`hostile.test.js` counted only resets as evictions, and Node.js reports none for a call that has had its status. It now counts that status too, against the same limits.

**Later.** A connection that broke just after the headers [looked the same](broken-read-looks-empty.md) to that client.
