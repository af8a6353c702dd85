# Damage among expired events hid the sound ones

**Found by** an outside test of damaged disks, which saw it once. The simulator reproduced it.

**How it showed.** The only copy of a stream had a damaged chunk among events that had long expired. Reads from the start failed for good.

**Cause.** The search for expired events ended at the damage, so reads began there.

**Fix.** It looks at the first event after the damage. If that is old, so are all before it.

**Test.** `DamageAndRetentionTest.damageBeforeAnExpiredEventHidesNothing`. The case after it used to demand a refusal in that state, and now has no expired event after the damage.

**Cost.** A search that meets damage reads once more for each damaged chunk.
