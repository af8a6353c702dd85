# A test cut a node off before it had heard of the token

**Found by** a whole run of the tests beside other load.

**How it showed.** `CutOffNodeTest` was answered "this node has not heard of the token".

**Cause.** The test made the token and cut the node off within one heartbeat. The refusal was right.

**Fix.** The test uses the token at that node before the cut.

**Tests.** Its assertions are the same.

**Cost.** None.
