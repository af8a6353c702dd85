# A recovery took a damaged state for no copy

**How it showed.** One bit flipped in a stream's sealed state. `stream recover` said "no copy survives" and pointed to `--empty-on`, while all the events were intact in the history.

**Cause.** `Salvage` replaced a state that it could not read by a blank one.

**Fix.** It rebuilds the log from the chunks, which hold only committed events and name their ballots, and goes on with the journal's writes. Unless one of those shows the end, the copy's end is hidden:
the stream stays lost, even with `--empty-on`, until the operator gives `--on-damage`.

**Test.** `SalvageTest.aDamagedStateHidesOnlyTheEndOfItsStream`.

**Cost.** None. Events that lay in the damaged state itself, the last kibibyte or so, fail its checksum and are not used.
