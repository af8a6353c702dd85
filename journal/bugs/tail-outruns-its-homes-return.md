# A waiting tail stayed away from a home that had just returned

**Found by.** `WaitingTailsTest.tailsThatFledADeadHomeReturnToIt`, once relaying had shifted the times at which a client reconnects.

**How it showed.** A tail of a stream that did not exist yet got its first event up to a second late, long after the stream's home was back.

**Cause.** The node that held the tail heard of the return first, and sent the tail home. The client still took the home for down, and at once opened the tail on a third node, which had no later change of the view to act on.

**Fix.** Such a redirect makes the client reconnect, and the tail waits up to half a second for that.
