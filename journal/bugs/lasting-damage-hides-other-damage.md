# Damage that nobody could mend hid all other damage

**Found by** an outside reading of the store.

**How it showed.** Of 2,500 damaged chunks, repeated scrubs reported the same 1,024. Damage to a replicated stream among the rest would have waited for a reader.

**Cause.** Only 1,024 findings could be open, and one at factor 1 never closes.

**Fix.** A finding that is unchanged after its first retry gives up its place. Up to 1,024 of those are still repeated, and the others are found again by the next scrub. The scrub waits for a place instead of dropping what it finds.
Evicting the oldest finding alone would still have dropped the end of every long stretch of damage.

**Test.** `UpkeepTest.damageThatIsNeverMendedHidesNoOther`.

**Cost.** The scrub passes about a hundred damaged chunks a second.
