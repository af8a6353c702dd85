# A registry leader could halt as it was deposed

**What.** A leader was paused just after its election. When it woke, it stopped with "cannot take part in the registry: currentTerm: expected == 5 but computed == 6".

**How found.** In the search for [another hang](lost-answer-stops-the-registry.md). A loop founded a registry of three real processes, paused them at random, and paused the leader four times. In about thirty such registries one member halted with this stack.
Others ended without a line, two at a time. That was the loop: the later ones had exit code 129, for SIGHUP, which Linux sends to an orphaned process group with a stopped member. In 152 rounds on two registries that were founded only once, none halted.

**Cause.** A leader asks Ratis twice a second when it last heard each follower. Ratis takes the leader's state without a lock, and then asserts that its term is still the member's. The thread that asks halts the process on any exception.
The gap is normally nanoseconds. We think that it is far wider at the first call in a process, which loads classes in between, and that would explain why only fresh processes showed it.

**Fix.** `Roles` reads again after that exception, and then gets the follower's state. A member that stays in the wrong term still halts.

**Test.** `RolesTest`, against a stand-in for Ratis. No test forces the race in Ratis itself.

**Lesson.** A loop in one long-lived process tests warm code. Restart the processes too.
