# Two recoveries at once, or one late part, cut the recovered stream

**Found by.** The outside review of `90fe847`.

**How it showed.** Two runs of `stream recover` brought different copies of a stream with a limit. One reported 301 events, and 9 were left. A late retry of a first part, after the heir had trimmed it, did the same.

**Cause.** For a stream with limits, any part could begin a copy and drop what came before. Nothing checked that the heir still had the whole copy when the registry was told.

**Fix.** Each part names its copy by its first position and its rank. Only a first part begins a copy, and a part of the same copy never drops anything. A last, empty part finishes the copy,
after which the heir takes no other in that epoch and boot. The registry takes the recovery only in that boot, so the heir may keep all this in memory.

**Tests.** `SalvageTest.twoSalvagesAtOnceCannotCutEachOtherShort` and `LateRestorePartTest`. The model does not cover forced recovery.

**Cost.** `Restore` has one more field, and each stream one more round trip. If a run dies between finishing a copy and telling the registry, only a restart of the heir lets it take a different one.

**Rejected.** Raising the lost record's epoch for each run would fence runs durably, but would end a move, and so leave out sync nodes whose copies are needed.
