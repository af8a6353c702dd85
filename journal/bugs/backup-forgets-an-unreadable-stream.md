# A backup forgot a stream that it could not read

**Found by** an outside test of backups.

**How it showed.** `--full` saved nothing of a stream whose node was down, and `verify` called its last copy unneeded. A restore left out such a stream if it had been emptied. An interrupted `--full` started over.

**Cause.** A full run looked at no earlier entry, and a restore took "no events" for "nothing known".

**Fix.** A full run copies the best earlier entry of a failed stream, and the work of interrupted runs, into its own files. Referring to them was rejected, since operators delete all before a full generation. After any failure `verify` says to keep every generation.

**Test.** `ChangingStreamTest` and `BackupFaultTest`.

**Cost.** Those local copies.
