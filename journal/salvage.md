# Getting streams back from a disk that was set aside

**Problem.** An old or damaged disk is set aside whole, and its streams at factor 1 are lost, although nearly all their events
are still in that directory. Storage could read it, but no command did.

**Options.** Only the last was built.

| way | why not, or why |
|---|---|
| Recover the stream empty, then append the events again | A writer that has been retrying would take position 0 first. Readers would see a short stream, and times would change. |
| Copy into a stopped node's store | Takes down the streams that the node has been given since. |
| Send the events to a node that the lost record does not list, then recover onto that node (chosen) | The registry's compare-and-set is the one step that clients see. |

The copy is kept under a tombstone of the lost epoch, so no new rule was needed: a record that makes the node the quorum keeps it,
and any other drops it. `SalvageTest` runs it on real processes, for an old disk and for one with a damaged identity.
The simulator salvages in about one seed in eight. The model does not include it.

**Limits.** Each part costs
one registry read and one flush, shared among 64 streams at a time; its speed on a large disk has not been measured.
