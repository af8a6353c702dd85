# A salvage claimed too much, and saved too little

**Found by** an outside test of backups.

**How it showed.** It exited with 0 without 44 of 200 streams, from an old directory, or with deleted events back. One bad bit made it save nothing of a stream, or nothing at all.

**Cause.** It knew nodes only from witness files, ignored their positions, and forgot a record at the first damage.

**Fix.** Every id up to the highest known must be accounted for. Witnesses are heard from their journals too, and their events are taken back. Old or damaged directories do not count towards a majority. Events are saved under the last known record.

**Test.** `LostRegistryTest`.

**Cost.** A retirement that no given directory noted now gives exit code 1 at any factor.
