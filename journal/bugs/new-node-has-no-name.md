# One epoch was described with two lists of nodes

**Found by.** The check of the promises, in its episode `empty_disk`.

**How it showed.** Just after a node had joined on a new disk, one description of a stream called it `#6`, and the next, of the same epoch, `n3`.

**Cause.** The record comes from the registry, and the names from some node's view. The client fetched a view once, and made up a name if that still lacked the node.

**Fix.** It now asks again until a view names every node, and is refused if none does by its deadline (`StreamliftClient.describe`).

**Test.** `SocketsTest.aRecordIsDescribedOnlyOnceAllItsNodesCanBeNamed`.

**Cost.** Such a description waits for about a heartbeat.
