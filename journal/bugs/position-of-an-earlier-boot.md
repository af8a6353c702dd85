# A sound disk was set aside for a position of its previous boot

**Found by.** The outside review of `90fe847`.

**What.** A node came back on a slightly old disk, which the registry rightly admitted. At its next restart, a clean one, the disk was called old and set aside,
and the factor-1 streams that it had acknowledged since then answered "lost".

**Cause.** A leader remembers how far each member's journal has come, and a promotion reports that to the registry. When the member restarted, the leader took its new
boot number but kept the higher of the two positions. The registry then held the new boot to a position that only the old one had reached.

**Fix.** `Progress.rebooted` forgets the position with everything else that the member said before its restart.

**Test.** `StaleWitnessTest`.

**Cost.** None.
