# A start that was killed before it heard of its boot made the next one count as a reboot

**Found by.** A tester who attacked the operator's tools.

**How it showed.** One node of three was dead. The process of another was restarted while the registry was slow, was killed as it waited, and was started again. Their streams then waited for the dead node, though no machine had rebooted.

**Cause.** The registry had issued a boot to the start that never heard of it. The [note in shared memory](restart-beside-a-dead-peer.md) spoke of the boot before that, and so proved nothing. A clean stop was forgotten in the same way.

**Fix.** The note also keeps the name under which the machine asks for a boot, until that boot begins. The next process asks under the same name if its directory, its journal's position and its addresses are the same.
The registry already answers a repeated request with the same boot, so it sees what it would see of one slow process.

**A bug that the fix caused.** A tester who attacked it put a machine back, with its memory, to just after such a kill. The registry repeated the boot, which had run meanwhile, without looking at the disk, and confirmed events were lost.
It now repeats a boot only while nothing has been heard of it (`PutBackWithMemoryTest.aStartThatWasKilledIsNotTakenUpAgainOnceItsBootHasRun`).

**Tests.** `SameMachineTest.aStartThatIsKilledBeforeItHearsOfItsBootIsNoReboot` and `SharedMemoryWatermarkTest`.

**Cost.** 24 more bytes in the note.
