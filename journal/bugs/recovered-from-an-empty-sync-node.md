# A stream was recovered empty, unasked, if a wave had just begun on it

**How it showed.** A lone owner died just after a wave had planned its streams, and was retired. `stream recover --all --accept-data-loss` brought them back with 0 events, without `--empty-on`. A later run with the owner's intact disk then did nothing.

**Who found it.** A tester who attacked the fixes to the operator's tools.

**Cause.** Every running node of the record counted as a copy, even a sync node that had been sent nothing.

**Fix.** If that is the best there is, the stream stays lost until `--empty-on` or `--from-dir` is given (`RecoveryPlan.hasNoCopy`). A recovery from a sync node that has some events says that its copy may be unfinished, in the dry run too.

**Test.** `EmptySyncNodeTest` covers the plan. The command was checked by hand, with real processes.

**Cost.** Such a stream needs `--empty-on` even if it never had an event.
