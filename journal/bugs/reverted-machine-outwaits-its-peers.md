# A reverted machine went unnoticed once it had waited, or its peers had restarted

**Found by** a review of the faults that 70ac8b2b admits. [The first fix](machine-put-back-with-its-memory.md) had left both cases.

**How it showed.** In the simulator, a node that was put back with its memory went on under its id, though others had heard the time that it lost. Either they had restarted since, or it stayed cut off until it had sent as many heartbeats and written as much again.
A salvage likewise exited with 0 from an old copy of a node that had only replicated streams.

**Cause.** What a node had heard of a peer was only in memory, unless it was that peer's witness. And both things that were compared go on growing while a node is cut off.

**Fix.**
- Each pair of nodes counts rounds. A node begins the next only when the peer has echoed the last, so a node that has lost one cannot catch up without being told. The peer drops its frames meanwhile.
- The registry needs no new field. A heartbeat already names the registry's position as its node last heard it. If a later heartbeat names an earlier position, no heartbeat of that boot counts any more, and every answer stops the node.
- A node saves what it has heard every five seconds, if a peer has written anything, and when it stops (`HeardSaver`). A salvage reads that file too.

| rejected | why |
|---|---|
| A random token or a hash in each frame | The peer keeps only the newest. A reverted node that speaks first would replace the evidence, unless the peer could check the whole chain. |
| Keeping it among the witnessed statements | Those go into the journal, so two idle nodes would note each other's notes for ever. A note of a new boot would also erase testimony about the last. |
| Saving before each acknowledgement | A leader would need a second flush for every append. |

**Tests.** `andOneWhoseJournalHasComeAsFarAgain` and `peersThatAreNoWitnessesStillKnowAfterARestart` in `PutBackWithMemoryTest`, `RollbackDetectorTest`, and `LostRegistryTest.soIsAnOldCopyOfANodeThatHadNoWitnesses`. No real machine was reverted.

**Cost.** About 7 bytes in each frame between peers, a new file, and two small flushes every five seconds off the event loops. All of it waits for the third cluster version.

**What remains.** A peer that crashes within five seconds of the lost time forgets it (`PutBackIssues`). Registry members still keep their counts only in memory.
A node that only the registry heard, and that has overtaken both counters, can have appends witnessed by it until its next heartbeat, which is half a second.
