# The example gateway kept returning to a silent node

**Found by** an outside test of the clients.

**How it showed.** With one of three nodes frozen, about 52 of 120 posts to a sound channel took over 10 s.

**Cause.** Each 503 for a channel on the frozen node moved all requests on to the next node, and so round to the frozen one.

**Fix.** A request goes through the nodes by itself. The others follow only to a node that has given a final answer.

A test of the fixes then found that [the check of a watcher's id](gateway-hides-a-restore.md) had the same effect: closing its connection counted as that node's failure. It no longer does.

**Tests.** Two cases of `gateway.test.js`.

**Cost.** None.
