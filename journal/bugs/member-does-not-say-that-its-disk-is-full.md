# A registry member did not say that its disk was full

**Found by** the second run of `RegistryFaultsTest`, which allows a member to stop only for lack of room.

**What.** The member's last line was "cannot write the registry's log: Log already failed at index 2505".

**Cause.** Ratis fails later writes with an exception of its own, and one of those can be reported first.

**Fix.** The line now ends with the root cause.

**Test.** `RegistryFaultsTest`, when the race goes that way.
