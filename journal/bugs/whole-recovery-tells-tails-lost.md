# A recovery that changed nothing told tails "lost"

**Found by** an outside test of the operator's procedures.

**How it showed.** A node's [volume came back](standing-order-to-replace-a-disk.md), and it recovered its streams whole. A tail at factor 2 that resumed after the last event, with an epoch in its id, was told "lost".

**Cause.** The recovery's cut was the copy's commit point, which lags by an append.

**Fix.** The cut of a whole recovery is its end.

**Test.** `RecoveryCheckTest`.

**Cost.** None.
