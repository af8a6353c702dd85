# An append at factor 1 in one round

**Problem.** On separate machines, three quarters of a factor-1 append's time in the leader was the wait for its witnesses, who were asked only after its own flush. Most appends during a wave are still at factor 1.
Each witness also flushed a file of its own beside its journal, and all three were asked though two would do.

## Step 1: one flush a turn, and two witnesses

| option | verdict |
|---|---|
| A record in the shard's own batch | The sealer, the rows and the salvage would all have to know of it. |
| A small batch of its own, queued without waking the journal until the turn ends | Chosen. It shares the frame all the same, and only `storage` knows. |
| Hold the journal back until the file is saved | It needs a hold that outlasts a restart on a full disk. |
| Save the file before every spill | Chosen. Only a spill lets the journal go. |

A node that only witnesses seals nothing, so an empty seal follows its statements. A full disk, a probe and an owner's first statement still go to the file.
The file now covers 15 s of statements and not one, so falling back on its older half would lose too much. Both halves are written at each save, which also ends a fault: an erased later half passed for a torn save.

Asking two of three makes the slower of the two the wait, where it was the median of three. So the third is asked after three smoothed round trips, between 2 and 10 ms, and all race once a second.

## Step 2: the events travel with the question

A position alone cannot be sent early. A flush that a power cut interrupted leaves the same disk as one that was acknowledged and then rolled back. So the witness must be able to make that disk whole.

| option | verdict |
|---|---|
| Hand the events back through the registry, before the boot | The simplest order, but users' bytes would lie in the registry's log and snapshots. |
| Carry raw journal records, and replay them by version | A node boots before its witnesses have testified, and then changes those versions. |
| Carry whole frames from the journal's thread | It spares a killed process the hand-back, but carries replicated events too, and leaves only when the frame does. |
| Carry runs of a log, and take one back if the replica still ends before it in its ballot | Chosen. |
| Send each run once, with numbers and retransmission | The witness would need a log, and the third witness a way to catch up. |
| Send all that is unflushed in every statement, up to 32 KiB | Chosen. A witness keeps one statement for each loop, and a lost message needs no repair. |

The registry learnt one thing: a witness that holds events counts against a disk at once, and for it only when it has dropped them. The rest is one message, by which a witness offers back whatever it has held for half a second.
That also bounds how long it holds users' bytes, whether the owner has gone idle, has changed its panel or has restarted.

**What the model found.** A heartbeat excuses a witness that has lost its file, and ends a former panel, on the ground that its position covers all that they knew. That was no longer so for an event in mid-flush.
The first design checked the answers again after the flush, which mends only the change of panel. Heartbeats now wait for the flush of what has been carried.

One weakening at first survived: dropping the events before the registry knows of the disk that took them. Its loss needs the same old copy at two starts, and the model could only swap two disks.

**What the simulator found.** Statements were first ordered by their serial and then their position, so a higher position under a lower serial was thrown away, and a machine that had been put back went unnoticed.
The position and the events are now merged separately. A witness also repeats the serial, since a machine that is put back by one append has not yet told anybody a higher position.

**A vouch** used to be harmless beside a running witness, which would expose the disk. One that holds the event exposes nothing, so a vouch now gives it 5 s to hand it back.

## Measured

Seven nodes on a quiet 32-core machine each took 1,800 appends a second at factor 1, with Hearthline's events, reads and 5,000 tails, and no wave. The three builds ran in turn, three times.
Step 1 is step 2's build with a bound of 0 bytes. Flushes are the writes of the journal's and the witness file's threads, and segments are all TCP segments of the machine, clients' included.

| | before | step 1 | step 2 |
|---|---|---|---|
| Append p50, ms | 2.51, 2.26, 2.54 | 2.27, 2.18, 2.16 | 1.50, 1.54, 1.55 |
| Append p99, ms | 9.02, 5.60, 9.86 | 5.28, 4.74, 4.67 | 4.35, 4.38, 4.51 |
| Append p99.9, ms | 25.2, 14.1, 20.9 | 8.5, 7.2, 7.2 | 7.0, 7.1, 7.0 |
| Read p99, ms | 7.55, 4.32, 9.15 | 4.02, 3.54, 3.50 | 4.35, 4.42, 4.58 |
| Flushes for each append | 2.35, 2.57, 2.36 | 1.53, 1.57, 1.60 | 1.51, 1.51, 1.49 |
| Segments for each append | 10.5, 10.9, 10.5 | 8.1, 8.3, 8.3 | 8.8, 8.8, 8.8 |
| Processor time of the nodes for each append, µs | 540, 517, 515 | 449, 434, 425 | 461, 463, 475 |

Step 1 gained the tail and the cost, and step 2 the median. Step 2 gives back 7% of the processor time and most of a millisecond of the reads' p99. The reason for the latter was not measured.
A read causes no flush, but its answer does follow that of any write which was asked before it, so answering reads apart is the next thing to try.

On separate four-core machines, in one run, the wait for witnesses was still 2.2 to 3.0 ms at the median, against 1.5 for followers on less loaded nodes. An append waits for the slower of two witnesses, but for the quicker of two followers,
and with rounds of 3 ms the third witness is asked only after 9.

**So an append now asks all three.** If answers are late independently, the p99 of the slower of two is a single witness's p99.5, and that of the middle one of three is its p94. An earlier hedge would still add most of a round trip.
The price is half as many frames again to witnesses. Reads still ask two. The first form also kept asking a witness with a slow disk, which piled 3 MB of statements ahead of that node's own journal, so one that is 20 ms behind is left out.
The gain is reasoned: this step was not timed by itself on separate machines.

**Going back to two was weighed at full size, and not done.** The figures are from one run on 140 four-core machines, of which 80 were read, before the wave. A typical node sent 10,300 packets a second, and 4,570 of them were frames to peers.
It asked for 740 batches a second, so leaving out a witness would save about 1,480 packets, or 14%. But its p99 was set by late machines and not by its own cores, which were half idle, and the third witness is what hides one late machine.

Nodes whose own flushes were prompt, and which waited only for witnesses, had 17% of the appends over 20 ms before the wave and 15% in it. That is about what replacing slow witnesses could gain, so it was not built.
One owner whose host took over half of its time had 34% and 40%.

**Cost.** A node that dies under load always boots unverified, and its streams at factor 1 wait for the hand-back: 0.5 to 1.9 s in four restarts on a busy machine, by a log that is written twice a second. They go on waiting if its witnesses reach the registry but not the node.
The events are written on two more disks, and those whose flush spans several turns are sent several times.

**Tests.** `HandBackTest` in the simulator and on real processes, `WitnessJournalTest`, five planted bugs, and seven weakenings of `witnesses.pml`.
Scenarios that showed an old disk by one missing append now use two, and `HandBackTest` has each case with one.
