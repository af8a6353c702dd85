# Planted bugs, and a second look at the checker

## The problem

The simulator's author had tried one-line bugs by hand and counted failing seeds, of any kind. That counts a crash as a catch, and
nobody could repeat it. The same author had also replaced some checks, and written the excuses. Someone else went over both.

## Keeping the bugs

They are patches with no context, and only the patched files are compiled, so all twenty take two minutes on six cores of a busy
machine. Switches in the production code were ruled out, and a Maven build for each bug was not tried. A run counts only if the promise
that the patch names is the one that breaks. Of the first twenty, sixteen met that at once:

| bug | what happened first | what was wrong |
|---|---|---|
| No tombstone | Only a leftover copy was noticed. | The stale leader did commit, but the scenario's only rival was conditional, lost to a retry that was queued before it, and so was "not stored" as the test wanted. It now sends an unconditional one too. |
| A promotion ignores a restart | The scenario's own assertion fired. | Nothing read the stream first. |
| An unproven sole target | It survived. | The new scenario cut a link before the acknowledgement that it needed. |
| A returning member keeps its log | An index was out of bounds. | The harm is silent only once the new log is sealed, so the scenario now waits for that. |

A scenario for ranking logs by promise also passed with its bug at first: it healed the network while a request for votes could still get through.
The scenarios for the canvass at factor 4 and for mending were each seen to fail with their fix taken out; those patches were not kept.

## The checks that had been replaced

| replacement | judgement |
|---|---|
| "No such stream" is held to the rule for an empty page | As strict: it fails if any event was known beforehand, or the stream is lost. |
| The last append to a lost stream may end "unknown" a few times | Right for a client, but some nodes might never say "lost". Now each is asked directly, and must. |
| The member that is far behind is made to stand first | Fair, but it set no time. Now the append must be stored within a second, with the other member leading. |
| The damaged replica is made to lead | Fair, but one mended chunk of five would pass, with peers answering the rest. Now the stream is shrunk onto that copy and read again. |
| KAFKA-14704 | Stricter than before: `commit-beyond-match` breaks P2 in it. |

## Excuses that went beyond docs/reference/guarantees.md

Narrowed:

- An unnoticed rollback of an only copy switched off P4, P6 and the look at disks for the whole stream, and every later position, for good.
  Now only positions from the loss on are excused, until the cluster is at rest.
- A late or badly timed conditional retry could conflict with its own event, though it is promised "at any age and under any clock".
- One wild clock waived P6 for the rest of the run, and from 10 s off. Now it is waived until the storm ends, and from 15 s, half the promised
  30. That still excuses a single clock that is 15 to 30 s off.

True of the system, so now written down as limits: damaged history with no peer; P4's two seconds on a frozen node or a stalled disk.

Reading the excuse for damage showed an open weakness. Shrinking to factor 1 never reads the copy that stays, so one flipped bit at factor 3
can become a loss (`DisksTest.shrinkingOntoACopyWithUnseenDamageSaysLostRatherThanSkipping`). It is a stated limit, and not mended.
