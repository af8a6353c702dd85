# A merge made one wrong read permanent

**Found by.** The outside review of `90fe847`.

**How it showed.** One read by a merge came back with a wrong bit, while the file was sound. A chunk was then missing from the output, with nothing logged and nothing for a scrub to find.
A state was written out with the wrong bit, which cost the node its id. In both cases the sound input was deleted.

**Cause.** To see whether a damaged chunk had been mended, the merge read its range again, found the very same entry intact, and took that for the mended copy. States were copied unchecked.

**Fix.** Every value that a merge, a scrub or a scan fetches is checked, and is read again before it counts as damaged. So is a state that is loaded, since one wrong read there also had the directory marked as damaged.
A damaged chunk is left out only if it is covered by entries other than itself and those already left out. A damaged state that is still the newest stops the node, with the merge's inputs untouched.

A chunk that reads wrong every time, say from a bad page of the cache, cannot be told from one that is damaged on the disk. It is reported so that a peer can mend it, and [its table is kept](merge-destroys-what-it-cannot-read.md).

**Tests.** `MisreadTest`, `MisreadStateTest`, and `StorageEngineTest.aStateThatIsMisreadOnceIsNotDamaged`.

**Cost.** A merge of states computes one more checksum for each. A damaged state stops its node at the next merge, where before it waited for a read or a scrub.
