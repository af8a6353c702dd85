# A change that named the present epoch met a conflict with an older one

**Found by** an outside test that followed up earlier leads, at 70ac8b2b.

**How it showed.** The registry's answer to a truncation was held up on its way to the leader. A caller read epoch 2 from the registry, and its change that expected 2 got 409, "the stream's epoch is 1".

**Cause.** The leader answered from its own record, and the client took any other epoch for a conflict. The first guess put the fault in the leader's comparison, but the client gives up at its first question, which did not name the epoch.

**Fix.** That question now carries the expected epoch. A leader that is behind it asks the registry afresh before it answers.

**Test.** `UnheardEpochTest`.

**Cost.** While the registry is down, a change that names too high an epoch is refused, where it met a conflict. Released Java clients do not send the epoch, and get the fix with the new jar.
