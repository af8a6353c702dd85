# A start that was refused put a sound disk out of use

**Found by.** The outside review of `90fe847`.

**How it showed.** A node was started before its last file had been copied, or one read gave one wrong bit. The start was refused, as it should be, but the directory had already been renamed,
and every later start said to mount the volume. Renaming it back did not help, since it had also been marked as damaged.

**Cause.** The node set its directory aside first, and asked to join afterwards. Storage also recorded the damage that a start found, though the next start would find it again if it were real.

**Fix.** The node asks to join first, and sets the directory aside, or lays out a blank one, only once it is admitted. Its new token is kept in `join-token`, beside the directory, so that a crash in between
repeats the same join. A start records no damage. It reads a second time whatever seems damaged, and also the frame at which the journal seems to end, where one wrong read passed for a torn tail.

**Tests.** `RefusedStartTest` in the simulator, and `StorageEngineTest.aLastFrameThatIsMisreadOnceIsNoTornTail`.

**Cost.** One more small file while a node joins, and a second read of one segment at each start. Older directories open as before.
