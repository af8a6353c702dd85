# An overtaken answer hid a reverted machine

The registry finds out a machine that was put back with its memory when a heartbeat has a number as high as any before it, but names an older answer. The node could escape: its first heartbeat after the revert had a low number, and so was not judged. If the answer to it was slow, the node had made up its lost numbers when it arrived, and took from it a fresh position of the registry. Its next heartbeat then looked sound.

The node now takes no answer from a registry that had heard a later heartbeat than the one that it answers (`RollbackDetector.mayTake`). A sound node loses only answers that a newer one replaces. No message changes, so the rule needs no cluster version.

`heartbeats.pml` no longer assumes that answers are quick. It holds with five heartbeats, in 1,166,294 states, and fails without the rule. `PutBackWithMemoryTest` has the case, and failed before the fix.

One surprise: the weakened run in which the registry does not keep its verdict now holds. A later heartbeat is judged again, and the answer to an earlier one is no longer taken. The registry keeps the verdict all the same, because its log must replay as it ran, and the run is listed as one that holds.
