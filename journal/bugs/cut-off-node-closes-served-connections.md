# A node that was cut off closed connections that it could serve

**Found by** a review of [the fix that sends callers elsewhere](callers-stay-on-a-cut-off-node.md).

**How it showed.** A subscription to a stream on the node itself ended when the node lost its cluster.

**Cause.** A subscription is as silent without a leader as without events, so the node closed every connection to be sure.

**Fix.** It asks each subscription's stream for its end. A connection stays if all answer within 2 s, or if it has none and is storing appends, and until any call on it goes unserved. An idle connection is still closed, so that its client moves before it has a change in doubt.

**What cannot be fixed.** A stock client moves only with its whole connection. If some of its calls are served and others are not, either the first are broken off or the second stay unserved.

**Test.** `CutOffTest.itKeepsAnEarlierConnectionOnlyIfItServesItsSubscriptions`.

**Cost.** A client that only subscribes is sent elsewhere 2 s later.
