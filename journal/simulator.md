# Making the simulator able to fail

## The problem

The first simulator struck random nodes at random moments, with a random subset of faults for each seed, and checked what
the real client was told. Its first 3,000 seeds found real bugs, and 11 failures in 3,000 looked like a nearly right core.
It could as well have been a blunt simulator. To tell which, we broke the core on purpose, one line at a time, and counted
the seeds out of 1,000 that noticed.

## What we tried

| planted bug | random faults | aimed faults |
|---|---|---|
| A follower acknowledges before its flush | 579 | not run |
| The leader counts itself before its flush | 836 | not run |
| Sealed event ids are forgotten | 180 | not run |
| A read does not wait for the mark | 126 | not run |
| Promotion with no joint ballot | 29 | not run |
| A joint ballot ignores the next quorum | 13 | 10 |
| A joint ballot ignores the old quorum | 14 | 29 |
| A replica ignores its promise | 9 | 23 |
| A follower commits beyond what matches | 6 | 21 |
| Logs are ranked by length | 2 | 6 |
| An unproven replica's vote counts | 1 | 8 |
| **A read needs no round** | **0** | 10 |
| A promotion ignores a reboot | 0 | 3 |
| A comparison after a restart doubts nothing | not run | 1 |
| An old disk is admitted | 8 | 5, then 105 |

Single runs. The core had three failing seeds of its own in the first column, which are subtracted by kind, so its small
numbers are good to about two. It was also mended between the columns.

- **Examining disks** is why the first two rows are so high. Running the real recovery on a copy of each disk, as an answer
  leaves, needs no crash to follow.
- **The real client hid stale leaders.** It gives up on a silent node, so it was rarely there to hear a wrong answer. Now some
  requests go straight to a node, and one fault closes a leader's connections at its peers without telling it.
- **A lost disk needs accomplices**: one replica behind before, and another away after. Half the losses are now staged so.
  These changes went in together with ambushes on elections and more faults to a seed, so we cannot say what each is worth.

## Wrong guesses

- An excuse swallowed a bug. Any rollback of an only copy that the registry admitted was forgiven as the known limit, so a
  registry that admitted every old disk excused itself, and was caught only by stalls. The simulator now keeps its own record
  of what each disk reported: the last row's 105.
- Two seeds showed a conditional retry in conflict with its own event, under a clock that was far off. We took that for P6,
  which is waived then, and loosened the check. But the writer was told "not stored" of a stored event, and the core could be
  mended. The check is strict again.
- Two checks really were wrong. "No such stream" is also the answer for a stream that exists with no events; it is now held to
  the same rule as an empty page. And an append to a lost stream may end "unknown" if an attempt went into a dead connection; the
  final check now repeats it, a bounded number of times, and still demands "lost".
- The scenario for KAFKA-14704 passed with that very bug planted: its follower was never sent a commit point without entries.
  It was rewritten until it failed.

## Review of the changed checks

By someone who wrote none of them, against `docs/reference/guarantees.md`.

- The fence and KIP-903 scenarios only gained a direct request each, and the first an assertion. Nothing was taken out or eased. The
  wait in the scenario of mended history still demands both messages, in order.
- The excuses became narrower: a conflict with one's own event is never excused, wild clocks waive P6 only until they agree again, a
  late duplicate must be 150 s apart rather than 140, and a rollback excuses only the positions from the loss on.
- **One change was looser, and is tightened.** After a rollback all of the stream's tails were closed, so none had to catch up any more.
  Now only those past the loss are closed.
- Still weaker than the promise: what is acknowledged between an unnoticed rollback and the next rest goes unchecked. The fault runs check it.

## Cost

8,000 seeds took 695 CPU-seconds on a busy 32-core machine: 0.09 s for a seed, which simulates 21 s on average. The weakest rows
above need thousands of seeds, so the 300 in the ordinary build lean on the scenarios for those.

No search for a linearization is needed, since answers name their positions. We did not try a general checker.

`FoundBugsTest.historyIsMended…` was changed in 96c1913, since it cleared the messages that it then waited for. Someone else read the change and found
it as strict, and the test was seen to fail with the fix removed.
