# A change that had taken effect was answered "deleted"

**What.** `Keeper` promises that any error but "unknown" means that a change was not made. A client set a count of 6, and the answer was lost. Readers saw the limit in force.
Someone else then deleted the stream for good, and the first client's retry was answered "deleted". An append could end the same way after subscribers had received it.

**How found.** Fault-run seeds 61, 64 and 65 failed P8: events had gone, and no change could have taken them. We first blamed the check, because it did not count a change that was
answered "deleted" as a possible cause. That was a wrong guess. The check held the system to its own words.

**Cause.** The client kept a list of the errors that an attempt in doubt turns into "unknown": refused, lost and denied. "Deleted" was not on it. The node had
the same exception. The simulator's `Keeping` had a list too (refused and conflict), and so could not see it.

**Options.**

1. Let "deleted" mean "whatever happened no longer matters", as the documents did for appends, and loosen the check. But it does matter: readers saw the effect, and a caller may be keeping its own record of what it did.
2. Add "deleted" to the lists. The next new error would have the same bug.
3. Have no list. Once an attempt may have had an effect, every error becomes "unknown", in the client (`Call.fail`) and in the node. We chose this. It costs the caller one more call to learn that the stream is deleted.

A request for the deletion itself is the one exception: to it, "deleted" is success.

**The same class elsewhere.** Setting metadata over gRPC is two steps. If the second failed with anything but "refused", or two callers raced, the status said that nothing had changed, although the metadata was stored. Both are now DEADLINE_EXCEEDED, which is how that API says "unknown".
HTTP passes the client's answer on, and needed no change.

**The opposite fault.** In seed 63 a conditional deletion got "unknown" at once when its leader was killed and the stream had grown. That answer was safe, but needless. A conditional change is proposed only while the stream is closed
at the expected position, and only a new epoch opens it again. So if the stream is longer and its record does not show the change, no attempt has succeeded or ever can, and the client now reports the conflict. The check was left as it was.
The doubt remains for conditional *limits* when the client has missed an epoch, since limits can be set and then replaced.

**Checks.** `Keeping` now treats every error but "unknown" as a claim of no effect, also when several calls can have made the same change, and so does the check of appends. Without the fix, the scenarios of `DefiniteErrorsTest` fail, as did 1 of the first 600 seeds.
With it, 3 of 1,500 seeds failed the final check, which expected "deleted" from an append whose first attempt had gone into a dead connection. That check already repeated such an append for a lost stream, and now does so for a deleted one.

**Found in review.** The registry's rejection of an admin request did not pass through `Call.fail`. So a repeated removal of a registry member was told that there is no such member, as if it had done nothing. After an attempt in doubt, a rejection is now "unknown", with the registry's reason.
