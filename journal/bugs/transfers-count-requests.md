# Transfers bounded requests, and not bytes

**Found by** an outside test of backups.

**How it showed.** They ran at 76 MiB/s under a cap of 2, failed over slow links, and ran out of memory. A salvage leaked 32 KiB for each stream, and every command crashed on a `noexec` temporary directory.

**Cause.** A page was charged only once it had come. Each virtual thread kept a native Zstandard context, and the commands did not load the installed library.

**Fix.** `Pacer` charges an estimate first, and `Window` bounds the bytes in flight by their latency. Contexts are pooled, and the library is loaded first.

**Test.** `WindowTest`, `ZstdTest` and `BackupTest.anInstallationNeedsNoTemporaryDirectory`. On real processes, 100,000 streams took 790 MiB, where they had taken 3,424.

**Cost.** Not measured.
