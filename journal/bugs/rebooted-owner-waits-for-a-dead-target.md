# A stream at factor 1 froze in mid-move when its machine rebooted and a target was down

**Found by.** A reviewer who compared the documents with what they had promised. It was the price of an [earlier fix](owner-aborts-without-asking.md).

**How it showed.** The owner of a stream rebooted while the stream was being copied, and one of the targets had died. The stream waited until that target returned or was retired, though its whole quorum was up.

**Cause.** Before it calls the move off, such an owner asks every target what it holds, in case its own disk is old. [Witnesses](old-disk-passes-for-good.md) have since made that a second line of defence, for when their disks are old as well.

**Fix.** The owner still asks every target that runs. It does not wait for one that is down if enough witnesses have vouched for its disk whose machines have not rebooted since the owner's last heartbeat.
Those cannot have forgotten anything, so no case that the wait protected is given up. The registry keeps the boot since which that has held (`WitnessAssignment.vouchFor`), so that a second reboot cannot launder the first.
The model's "witnessed" runs now let the owner pass over any sync node. Without witnesses that fails, as `BREAK=ABORTS_UNASKED` shows.

**Tests.** `WitnessesTest.norIsADeadSyncNodeOnceWitnessesThatRanOnHaveVouchedForTheDisk`, and for the cases that must still wait, `itIsIfOneOfThemRebootedTooHoweverOftenTheOwnerRebootsAfterwards`.

**Cost.** Three numbers in each node's row of the registry, and one in the answer to a boot. Rows from before still open.

**What remains.** After a power cut that also rebooted the witnesses, the stream still waits for a target that does not come back (`FrozenStreamIssues`). Going on would trust disks that may all be old, while the target holds what they forgot.

**Since then.** [`cluster vouch`](../vouching.md) ends that wait, and the test is in `VouchTest`.
