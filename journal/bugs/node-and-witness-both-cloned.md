# A stream at factor 1 forks if its node and its witness are both started from snapshots

This one is open.

**How it shows.** Nodes a and b are cut off from the registry together, and run on. Snapshots of both are started elsewhere. The copy of b testifies for the copy of a, which is admitted.
The original b has never heard that its panel was closed, and goes on witnessing for the original a. Both copies of a's stream then acknowledge an append at the same position.

**Who found it.** The developer of the [witnesses](old-disk-passes-for-good.md), by reading. `CloneIssues` now shows it, and is expected to fail.

**Why no rule can fix it.** The originals see just what they would if the registry were down, and must then go on taking appends. The registry sees just what it would if both machines had lost power and their disks
had been put into others, and must then admit them, or their streams stay frozen. No message passes between the two sides, so one of those promises would have to go.

**Considered.**

- A lease, after which a node stops witnessing unless it hears the registry. Every stream at factor 1 would then stop with the registry.
- Not believing a witness that has come back at another address without a farewell. Two containers that are rescheduled together would then need an operator, and a snapshot that takes over its original's address would still pass.
