# A clean stop without the registry was worse than a kill

**Found by.** A tester who attacked the operator's tools.

**How it showed.** A cluster was shut down, the registry first. Two of three nodes were started again on the same machines, and their streams waited for the third. After `kill -9` they served at once.

**Cause.** A clean stop gave back the [note in shared memory](restart-beside-a-dead-peer.md) even if the registry had not heard the farewell. The next start then had neither, and counted as one after a reboot.

**Fix.** The note is given back only once the registry has answered the farewell. That decision has moved from the server into the node, so the simulator now makes it too.

**Test.** `SameMachineTest.aCleanStopThatTheRegistryDidNotHearOfIsNoWorseThanAKill`.

**Cost.** Such a stop leaves one page in `/dev/shm`, as a kill does.
