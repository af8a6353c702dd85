# A recovery took a damaged state for no copy

**Found by.** The outside review of `90fe847`.

**How it showed.** One bit flipped in a stream's sealed state. `stream recover` said "no copy survives" and pointed to `--empty-on`, while all the events were intact in the history.

**Cause.** `Salvage` replaced a state that it could not read by a blank one.

**Fix.** It rebuilds the log from the chunks, which hold only committed events and name their ballots, adds any older state that has not been merged away, and goes on with the journal's writes. Unless one of those shows the end, the copy's end is hidden:
the stream stays lost, even with `--empty-on`, until the operator gives `--on-damage`.

**Tests.** `SalvageTest.aDamagedStateHidesOnlyTheEndOfItsStream` and `anOlderStateStandsInForOneThatIsDamaged`, and `DamagedSalvageTest`, which flips bits anywhere.

**Cost.** None. Events that lay in the damaged state itself, the last kibibyte or so, fail its checksum and are not used.
The state also held the epoch. If the stream was recovered once before, and neither a chunk nor an older state shows that epoch, the chunks cannot be told from a history that that recovery gave up,
and are left out with a warning, unless they end exactly where it went on.
