# A node did not start on a disk without inodes

**Found by** an outside test of crashes and disks, at 70ac8b2b.

**How it showed.** Each start exited with a stack trace, and left its reserve untouched.

**Cause.** A start used the reserve only if few bytes were free. A lack of inodes or of quota does not show in that figure.

**Fix.** If making the journal durable or saving the identity finds no room, the reserve is deleted and the step is repeated. If that fails too, the last log line says that there is no room to start.

**Tests.** `StartOnAFilledDiskTest.storageStartsAgainAndAgain`, with a limit that the free bytes do not show.

**Cost.** None.
