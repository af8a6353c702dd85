# The system deleted sound copies, since it took "left out" for "held elsewhere"

**Found by.** The outside review of `90fe847`.

**What.** A node deleted its copy as soon as it saw an epoch that did not list it. That shows that the copy is no member any more, and not that anybody else can read the events. Six cases lost acknowledged events:

1. A shrink dropped two sound copies while the survivor's mended history was only in memory, and the survivor then crashed.
2. A move was promoted onto a node that had been dead for minutes, because the request was repeated until the registry came back.
3. A move onto one node dropped its sound copies for one that had been damaged on the way.
4. An aborted growth made the sync node delete the only sound copy of an event that had rotted on the owner.
5. A node that returned deleted the last copy of a stream that was known to be lost. So did the other survivors of a forced recovery.
6. An aborted growth deleted events that three disks had acknowledged. That one has [its own entry](owner-aborts-without-asking.md).

**Fix.** Leaving and freeing are two steps. A replica that is left out stops voting and following at once, and keeps its events (`Change.Leave`). They are freed (`ReplicaGc`) only when

- the registry orders it, which is 30 s later at the earliest, never for a lost stream, and only while a majority of the quorum is up; and
- a majority of that quorum has answered, each member in its present boot, that it durably holds the log of a later epoch and has just read its history back.

A member that finds damage asks the copy that has left to mend it, and answers only once the mend is on its disk. If a new plan needs the node before then, it skips the slack but not the question.
`stream recover` looks at such copies, and `node retire` asks for `--force` if one may be a lost stream's last.
The causes of the single cases are closed too. A sole target is verified before the joint ballot. A promotion is called off, and refused by the registry, if no majority of its nodes is up. A mend asks the sync nodes as well.

**Tests.** `LeftCopiesTest`, `DeadTargetTest`, `SoleTargetTest`, `SyncNodeMendsTest` and `LastCopyTest`. Whenever a simulated node frees a copy, `OtherCopies` checks that other disks can read all of it.
Random seeds with damage beside moves find the planted bugs `freed-when-left-out` and `held-without-reading`.

**Cost.**
- A moved stream takes room on its old nodes for 30 s more, and for as long as its new quorum has no majority or is damaged. That includes a copy that was given up because its target was nearly full.
- Each member of the new quorum reads the stream's sealed history once for each copy that is freed, in the background. A sole target reads it once more before its promotion. A growth that keeps its owner frees nothing, and reads nothing.
- The registry takes one more change for each copy that leaves. A long stream that is planned again onto a node that it has just left waits for that reading.
- The journal has three new changes, a sealed state may have one more field, and the registry's list of copies to drop has a time. Older directories still open. Peers have two new messages.

**What was considered.** Slack alone only moves the window. Keeping the old copy beside a new one on the same node would need storage to key histories by more than the stream's name.
The model has no damage and no space, so it still takes a copy that has left as gone, which is how the protocol sees it.
