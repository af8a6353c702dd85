# Removing the registry's leader deadlocked it

**Found by** an outside test of the operator's commands, at 70ac8b2b.

**How it showed.** After `registry remove` of the leader, that member took 30 s to obey SIGTERM, or exited with the advice to start it again.

**Cause.** Ratis closes a leader that has committed its own removal. It holds the server's monitor while it waits for its client executor, where the next command waits for that monitor.

**Fix.** A leader submits no command while it removes itself.

The first attempt had it step down, and leave the removal to the next leader. With three voters that worked. With two, the removal was still refused after a minute of elections. A transfer to a named member would need a message that 70ac8b2b does not know.

**Test.** `RemovedLeaderTest`.

**Cost.** Commands wait for two more commits, before the election that they waited for anyway.

**Afterwards.** A removed leader now stops itself within two seconds. `RoutineTest` failed once because that came before its own kill, and now expects those words of the two members that it removes.
