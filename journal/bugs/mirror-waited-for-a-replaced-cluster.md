# A mirror waited for ever for a cluster that had been replaced

**Found by** an outside test that followed the manual, by a model.

**How it showed.** An empty cluster took the standby's addresses. After 90 s the mirror had neither copied anything nor exited.

**Cause.** The client took a node of another cluster for an outage.

**Fix.** The client knows when all its addresses answer as another cluster, and gives that as the reason. The mirror then exits with 1.

**Test.** `ReplacedClusterTest`.
