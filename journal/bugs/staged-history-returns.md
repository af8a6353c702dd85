# History that was only staged came back in place of new events

**What.** A sync node stores a long history as chunks beyond the end of its log, and moves the log past them once they are
durable. If it crashed in between, the chunks stayed, on the grounds that they were committed, so anything stored over them would
be the same. A forced recovery breaks that: it chose this node, the stream went on from the log's end with other events, and after
a merge a read returned the old chunks instead.

**How found.** The simulator, 1 seed in 2,500: "the time of event 4 changed" (P2). The cause was read from the trace, and then
confirmed by a scenario in `RecoveryTest`, which fails without the fix.

**Fix.** A replica remembers how far staged chunks reach. The seal that first stores its own events there tells storage to
discard whatever ends beyond their start (`Seal.discardAbove`, which also took over dropping a whole copy).

**What it taught.** "Committed events are the same everywhere" holds only within one life of a stream. Storage picks any intact copy
of a position, so whoever leaves a copy behind must be able to take it back.
