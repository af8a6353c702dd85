# Suspicions of lost data, and what became of each

A review of `90fe847` read these in the code, without reproducing them.

| Suspicion | Verdict |
|---|---|
| A merge copies a state without checking it. | A bug: [fixed](merge-makes-a-misread-last.md). |
| A lone owner never asks its sync nodes to mend it, and an abort deletes their sound copies. | A bug: fixed, in [two](owner-aborts-without-asking.md) [parts](left-out-was-taken-for-copied.md). |
| A long import is not verified again before the old copy is dropped. | A bug: [fixed](left-out-was-taken-for-copied.md). |
| A recovery onto a node that has just died drops the other survivors. | A bug: [fixed](recovery-onto-a-dead-node.md). |
| A recovery drops intact events after a hole, or a damaged last frame without a word. | Bugs: [both](recovery-gives-up-events-after-a-hole.md) [fixed](recovery-stops-at-journal-damage.md). |
| A late part of a restore starts the copy afresh. | A bug: fixed. `LateRestorePartTest` shows it. |
| A late mend stores events of an abandoned history. | A bug: [fixed](late-mend-after-a-recovery.md). |
| A hand-back wakes an evicted leader, which changes its replica. | An evicted leader is now over, and [an invariant](evicted-replica-sealed-over-the-live-one.md) forbids the change. |
| A step of the clock that comes with the end of a pause frees events at once. | A node [no longer goes by its own clock](one-wrong-clock.md), and a pause does not count as time in agreement. |
| A clone of an idle, running node is let in. | A bug: [fixed](newcomer-displaces-a-running-node.md). |
| The last copy of a lost stream is retired without `--force`. | A bug: [fixed](retiring-a-disk-that-is-needed.md). |
| A start sets a directory aside before the registry has agreed. | A bug: [fixed](refused-start-sets-a-disk-aside.md). |
| Metadata that is no longer the latest is confirmed with no limits in force. | A bug: [fixed](metadata-confirmed-but-not-in-force.md). |
| A drop does not reset `ReplicaState.stagedEnd`. | Harmless. A stale value makes the next seal discard what lies above the first of its own chunks, and all that the log needs lies below that or is in the same seal. |
