# gRPC said UNAUTHENTICATED, and then stored the append

**Found by.** The outside review of `90fe847`.

**What.** A token was revoked while its append or tombstone waited for a paused node. The call ended UNAUTHENTICATED, and the change was made afterwards. Any error of a whole BatchAppend, and any eviction, denied the appends under way in the same manner.

**Cause.** Those endings did not look at what the call had begun, and the node's own client went on trying.

**Fix.** A call counts the changes that it has begun and not answered. While there is one, every failure is DEADLINE_EXCEEDED. So is the eviction of a call that ever began one. No attempt is sent for a call that has ended.

**Test.** `DoubtTest`.

**Cost.** Such callers get "unknown" in place of the more telling code. The reason is still in the message.
