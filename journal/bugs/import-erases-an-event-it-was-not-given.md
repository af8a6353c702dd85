# An import erased the wrong event

**Found by** a review of the design, by a model, at 23fa5ce3, and then reproduced on real processes.

**How it showed.** An import met a gap and advised renumbering. The renumbered file's erasure then named a neighbour of the erased event, whose content was destroyed with exit 0.

**Cause.** An imported erasure was trusted to name the right positions.

**Fix.** An erasure may name only lines that the file has as erased, or positions before the file's first at which the stream shows no content. It is checked before its batch is stored.

**Tests.** `ErasureApiTest.anImportErasesNoEventThatItIsNotGivenAsErased`.

**Wrong guess.** Trusting earlier positions once the file had been seen to match the stream looked safe. But a second run of a renumbered import matches what the first has stored.

**Found in the fix.** An outside test of the fix, by a model, showed that a true export can break that rule. Once a count has overtaken it, it reads on into erasures whose events it has already written whole, and the import then stopped for good. Exports of 0.4.0 have such lines too, so the import must tell them from renumbered ones, and `ImportedErasures` does that by the order of reading. The test is `ImportedErasuresTest`.

**That was not enough.** Lines carry nothing that ties an erasure to its events' ids. So the wrong line could still be erased in a file that began after position 0, if the erased line itself was taken out, or if the lines were renumbered upwards onto a stream that showed no events.

**Second fix.** The exception is gone: an import never erases a line that the file has whole. The export keeps to the same rule, and ends a stream before the first erasure of an event that it has written whole. Such an erasure came after the export began, so nothing that was promised is left out. Ids in the erasure's line would have done too, but the export would have had to remember the id of every event, and the files of 0.4.0 have none. Such a file of 0.4.0 cannot be told from a renumbered one, so it is refused, and the manual has a command that mends it. The test is `ImportedErasuresTest.aFileWhoseErasedLineHasBeenRemovedIsRefused`.

**Cost.** A true export that begins after an erased position no longer erases that in a stream which has it. The command says how to do so by hand. An import keeps each erased position in memory.
