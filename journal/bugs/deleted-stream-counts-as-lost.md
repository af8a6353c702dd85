# A stream that was deleted for good counted as lost

**Found by** a review of the known issues of 70ac8b2b.

**How it showed.** Once most of its nodes were retired, the stream was counted and listed as lost until an operator recovered it. It also kept its surviving node's disk from being replaced.

**Cause.** The registry counts streams by their nodes alone.

| design | verdict |
|---|---|
| The census tells deleted streams apart | Every rule about lost streams would need the exception, and records that are stored already would not have the flag. No disk would hold the deletion either, so a salvage would miss it. |
| The registry gives such records new nodes in its tick | It needs a stored cursor, and nothing would tell the new node. |
| A node orders an ordinary recovery | Chosen. It changes no rule of the registry, and passes all of a recovery's checks. |

**Fix.** After each retirement, the first node that is up lists the lost streams, and recovers onto itself those that are deleted for good (`DeletedStreamRecovery`). Repair restores their factor. `stream recover --all` succeeds if a node was first.

**Tests.** `DeletedAndLostTest`. Seed 1303 failed at first, since the simulator expected the new node to reach the end of the deleted events. It now treats this recovery like an operator's.

**Cost.** The stream still counts as lost for about a second, or while its old nodes may be running. While any stream is lost, that node has the registry scan its records once after each retirement and each start. The fix waits for the third cluster version.
