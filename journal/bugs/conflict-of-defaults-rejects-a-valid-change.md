# A conflict of defaults turned down a valid change

**Found by** an outside check of a record of requests, at 70ac8b2b.

**How it showed.** Of 200 pairs of simultaneous changes of one default, 8 to 15 had a 400 that spoke of "a later change". Either the rival had met a conflict and changed nothing, or the loser of a fair race should have got a 409.

**Cause.** `Sequencer` counted every answer but a rejection as a change that overrules earlier tickets, and tested for that before the versions were compared.

**Fix.** A change that meets a conflict overrules nobody. One that names a version is ordered by that alone.

**Tests.** The two cases of `SequencerTest` about conflicts.

**Cost.** None. The fix applies from the third cluster version.
