# HTTP/2 frames of an unknown type piled up without a bound

**Found by.** The outside review of `90fe847`.

**What.** Any token could fill a node's memory outside the heap, until the node stopped.

**Cause.** BatchAppend held a caller back by turning its call's reading off. Netty then queued the call's frames, and those of an unknown type have no flow control and were not charged.

**Fix.** A call is always read, so such frames are dropped as they come. The caller is held back by being granted no more window.

**Test.** `GrpcServerTest.aCallThatIsHeldBackQueuesNoFramesAndIsGrantedNoWindow`.

**Cost.** A call that is held back may still hand on its last window, of 256 KiB. That is charged.
