# The first release's tails were told "lost" for nothing

**Found by** an outside test of upgrades, at 70ac8b2b.

**How it showed.** A Java client of fc342921 followed a stream with an age limit, from after its recovery. The tail ended as lost after `stream confirm-reset`, and also after the upgrade if fc342921 had made the recovery with a hold on retries.

**Cause.** That client takes any change in the bytes of the last recovery for a new one. The reset changes one number in them, and the upgrade drops the two of a hold. The client then goes on only if it is sure that the node compared its last event, and under an age limit it never is.

**Fix.** Such a client is always shown the recovery as it will be after the reset. If the node has compared its last event, it is also shown no age limit, which it uses for nothing else.

**What stays open.** A tail with no last event to compare still ends as lost at the upgrade, if its stream had such a hold. Carrying the hold's numbers along was the obvious fix, and was given up.
Nodes of 70ac8b2b hide them but may still have them on disk, so showing them again would end the tails that had opened under that release. Its registry members also drop them, so members of two releases would store different rows.

It was later built all the same, and made `OldClientIssues` pass. Given one stored recovery, that build showed `000064020000000000000007` and 70ac8b2b's own jar `020000000000000007`, so the fault only moved to the upgrade from 70ac8b2b. It was undone.
A tail's request does not say which of the two it was last shown. Keeping the numbers only on the nodes that stored them would spare most tails until the stream's next move or change of retention, and was not built.

**Tests.** The two cases of `ResumedTailTest` about the first release's client. `OldClientIssues` shows what stays open.

**Cost.** A tail of that client with no last event, on a stream that awaits a reset, ends as lost at the upgrade from 70ac8b2b instead of at the reset.
