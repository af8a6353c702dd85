# A node whose disk had a backlog froze the replicated streams that it led

**Found by** an outside test of slow and hung disks under large events.

**How it showed.** One of three disks was slow, and then hung. Nine of 30 quiet streams at factor 3 took no append for 30 s, though the other two nodes were fit and the load had ended. With small events the longest wait was 0.3 s.

**Cause.** A node with too much unflushed or unsealed refused every append at the door. The request never reached the code that redirects it or hands the stream over, and clients repeat a refused request at the same node. A second case came from reading the code: if only the store was stuck, the journal stayed prompt, so the node never called itself slow.

**Fix.** Every refusal for want of room in `Router` now first asks whether the node is slow. If so, and a majority of the stream's members is not, it hands the stream over and redirects the client. A request for a replica that is not in memory is sent away unread. The wait of a seal counts as a late disk while appends are refused for it.

**Test.** `BackloggedLeaderTest`.

**Cost.** On such a node, a request for an unloaded stream at factor 1 makes a detour before it is refused. No message or format changed.
