# A tighter limit whose leader had died took effect when that node returned

**Found by.** A tester of the [fix for deletions for good](deleted-stream-takes-appends.md).

**How it showed.** A leader was killed just after it had proposed a count of 2, and the caller was told "unknown". Twenty seconds and ten appends later `GET /retention` showed no limit, so the change seemed to have failed.
When the node came back, the limit came into force and took those events.

**Cause.** Only a looser limit closed the stream. The doubt about a tighter one was on its proposer's disk alone, and the other members went on in the old epoch.

**Fix.** Every change of limits closes the stream first, so whoever takes over settles the record before it takes an append (`Keeper.mustClose`). A plain truncation still does not, since it takes only the positions that it names.

**Test.** `ChangeInDoubtTest.soItIsIfItsLeaderDiesToo`, for `TIGHTEN_COUNT`.

**Cost.** Setting a limit takes a lookup and an election more. It is refused while the registry is down, and holds the stream's appends if the registry stops in its midst.
