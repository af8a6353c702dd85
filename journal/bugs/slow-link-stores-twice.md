# On a slow link the client stored an append twice, and a bulk load collapsed

**Found by.** The outside review of `90fe847`.

**What.** With no fault, 108 appends of 200 KiB over 8 Mbit/s mostly ended "unknown", and some were stored twice. Over 100 Mbit/s a bulk load lost more than half of its appends to the deadline.

**Cause.** An attempt was given up after 3 s, though it still lay in the client's own socket, and a full copy was queued behind it. That backlog took hundreds of megabytes, so copies left minutes after their calls had ended, when the ids were forgotten.

**Fix.** Requests leave in the order of their ids, so any answer shows how far the node has read. An attempt beyond that point keeps its patience while the point moves. If it stands still, the call looks elsewhere, but is not sent again
on that connection, and a late acknowledgement counts. Calls stay in their queues, where a deadline ends them, while the socket has 1 MiB to take.

**Test.** `SlowLinkTest`.

**Cost.** A link that is too slow for its load now looks like overload, so calls are refused unsent where they used to end "unknown".

**Two more ways.** A call remembered only the last attempt that it had left behind, so when every link was slow it was sent twice on the first. Each link now remembers its own.
And a read whose page took over 3 s to arrive was given up and sent again, until its deadline. Patience now stands still while a long message is passing. `SlowLinkTest` has both.

**What is left.** The few megabytes that the socket already has still leave after their deadline. The node [refuses them](held-up-request-looks-new.md).
