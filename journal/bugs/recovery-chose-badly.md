# A recovery preferred an unacknowledged tail, and used positions again

**What.** Two faults of `stream recover`, both found by a check from outside.

- A directory's copy was taken only if it was *longer* than the best live one, and among directories the longest won. A deposed leader with two unacknowledged events so beat the two that had been acknowledged in their place.
- A copy whose events had all expired was read as "no copy", and `--empty-on` then numbered from 0.

**Why the simulator missed them.** It picked a copy at random and never ran the command's choice.

**Fix.** One class, `RecoveryPlan`, chooses for both. It ranks by (ballot of the last entry, length), and a damaged copy by the last point that can be read. It also works out the first position that is kept, from the record and every
copy, and the registry writes that into the record with the recovery. The node already skipped to a recorded first position, so it needed no new rule. The alternative, an empty log that starts at 3 on the heir alone, would have been forgotten with the heir's disk.

**Damage.** A stream has no gaps, so a copy with a hole cannot keep both its early events and its numbering. The command used to keep the events without asking. Either choice is final, so the stream now stays lost until the operator makes it.
Filling the hole with invented events was rejected: readers would be shown what nobody wrote.

**A third fault, found by reading.** An interrupted salvage left its part on the heir, and the next one skipped "what it has already", even if that came from another directory. `--empty-on` kept such a part too.
Salvaged events now keep their copy's last ballot, and a part of another ballot drops what is there. A flag on the first part would have been simpler, but a late retry of that part could then cut a finished copy short.

**Found later**, in one seed of 12,000: after an interrupted restore, the heir took another copy with the same last ballot for a continuation, though that one began earlier. Its first events were skipped. A part now continues a restore only if it begins within what the heir holds.

**What it taught.** A decision that the simulator makes for itself is a decision that it does not test.
