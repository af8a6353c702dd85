# A process that a copy of its disk had displaced could still answer, or keep a tail silent

**Found by.** A developer or a reviewer of the fixes that followed the outside review. Which of them was not recorded.

**How it showed.** In the simulator, a snapshot of a node was started elsewhere while the node was frozen or cut off. The [witnesses](old-disk-passes-for-good.md) stopped the original's appends, but three things got past them.

1. A stream that the node had led since it was alone in the cluster gave stale reads and false conflicts.
2. A tail on the original stayed silent for as long as the original did not reach the registry, while the stream grew on the copy.
3. The original looked up a stream that the copy had created, took it for an empty one of its own, and served it. That took a witness that was cut off from the registry, and a lookup that overtook the original's next heartbeat.

**Cause.**

1. A leader decided once, when it began, whether there was any peer to ask.
2. Only the leaders of replicated streams confirmed their ballots for the sake of their tails.
3. A boot with no stream at factor 1 does not wait for its witnesses, and the registry answers a lookup without asking which boot it comes from.

**Fix.**

1. It decides for each round.
2. While a node does not hear the registry, each loop with such tails keeps one question out to its witnesses. If they are silent too, it ends the tails.
3. A lookup that names the node as the whole quorum counts only once the registry has taken a command from the same boot.

The model has no second process under one id, so it does not cover these rules.

**Tests.** `CloneTest` and `WitnessAssignmentTest`, and the planted bugs `witness-ignores-closing` and `lone-owner-reads-unconfirmed`.

**Cost.** A node that reaches neither the registry nor a peer ends its tails at factor 1 after a few seconds, even if nothing has displaced it. A lookup of a stream that the node owns alone takes a commit of the registry.
A node seldom needs one, since it has those records.
