# An import erased the wrong event

**Found by** a review of the design, by a model, at 23fa5ce3, and then reproduced on real processes.

**How it showed.** An import met a gap and advised renumbering. The renumbered file's erasure then named a neighbour of the erased event, whose content was destroyed with exit 0.

**Cause.** An imported erasure was trusted to name the right positions.

**Fix.** An erasure may name only lines that the file has as erased, or positions before the file's first at which the stream shows no content. It is checked before its batch is stored.

**Tests.** `ErasureApiTest.anImportErasesNoEventThatItIsNotGivenAsErased`.

**Wrong guess.** Trusting earlier positions once the file had been seen to match the stream looked safe. But a second run of a renumbered import matches what the first has stored.

**Cost.** A true export that begins after an erased position no longer erases that in a stream which has it. The command says how to do so by hand. An import keeps each erased position in memory.
