# A new tail from a time was told "lost" after a restore

**Found by** an outside test of the clients.

**How it showed.** Until `stream confirm-reset`, a tail from a time after the restore ended as lost, over HTTP and on the command line. It had been given nothing.

**Cause.** The search gave a bare position, which the leader cannot tell from one that was stored before the restore.

**Fix.** The search also gives the epoch of the last recovery (`placeAt`), and the tail starts from both.

**Test.** `AfterRestoreTest.aTailFromBeyondWhatWasRestoredIsToldLost`.

**Cost.** Two more methods in the Java client.
