# Events were freed while their age limit was being lifted, and vanished at the next failover

**Found by.** A tester who checked the promises under faults.

**How it showed.** An age limit of 245 s was lifted while the registry's flushes took 300 ms. The change was answered with first position 3, and reads began there. After a failover they began at 10, with no limit in force.
Where it was the leader that had freed them, deleted events came back instead. It hit 6 streams of 260.

**Cause.** A change keeps all that had not expired when it closed the stream. Each replica frees expired events by itself, if the registry still has its epoch, and the registry has that until the change commits.
So a replica whose pass fell into that time freed events that the change then promised to keep.

**Fix.** Before it frees anything by age, a replica takes the time and then hears from a majority of the quorum, all proven, that they have not closed the stream in this epoch. Any change then closes it later, and writes down at least as much.
It also keeps the last five seconds of what has expired, since the leader's reading of the time may be a little behind its own. The model has no ages, so it is unchanged.

**Test.** `RetentionTest.noReplicaFreesWhatComesOfAgeWhileTheLimitIsBeingLifted`.

**Cost.** Two new messages between peers, and one round of them for each replica that has something to free by age, at most every 30 s. A replica without a majority in reach frees nothing by age.
