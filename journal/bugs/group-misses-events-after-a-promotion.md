# A group silently missed events after a promotion

**Found by.** The manual admitted it. An outside test of known leads, by a model, showed it.

**How it showed.** A group of the source had yet to handle events of 20 streams when the standby was promoted. Its worker started there, heard of none of them, and was told nothing.

**Cause.** The standby knew nothing of the source's groups, so the group passed for a new one.

**Fix.** The mirror lists the source's groups five times a second, and leaves a note on the standby for each (`GroupNotes`). The first group of such a name begins from the start. It is told `fell_behind` unless the standby's feed was on when the note was written. From cluster version 5, the notes do not forbid the first `feed enable`.

Having the mirror enable the standby's feed would have made a later `feed enable` with other options fail, and would not have helped a worker that begins at the end. Telling every new group on a promoted cluster would have stopped those that are really new.

**Limits.** A group that was made in the source's last moments has no note. Nor has any on a standby at version 4 that has never had a feed. A group that was deleted at the source keeps its note. [A later fix](lagging-group-is-not-told-after-a-promotion.md) gave the note the group's progress.

**Tests.** `MirrorTest.aGroupOfTheSourceIsToldOnThePromotedStandbyThatItHasMissedNews`, and the two cases of an inherited group in `FeedGroupLifeTest`.
