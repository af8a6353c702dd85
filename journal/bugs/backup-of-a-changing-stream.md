# A backup or an export held a state that its stream never had

**Found by** an outside test of backups.

**How it showed.** With exit code 0, streams ended inside an append, had half of a set of metadata, were saved as deleted after a recovery, kept an abandoned history, or were exported in part.

**Cause.** An empty page counted as the end, and the parts of a stream were read at different moments.

**Fix.** `PageCursor` reaches the surveyed end or the end of a later append. A backup tries again until record, metadata and events agree, and always compares its last saved event. An export names the stream. Cutting each page at the surveyed end was rejected, since a busy stream with a count of 1 would be saved empty.

**Test.** `ChangingStreamTest`.

**Cost.** One more read for each unchanged stream, and one more question to the registry for each that has metadata.
