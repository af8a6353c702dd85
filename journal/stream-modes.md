# The modes of a stream

## The problem

Open, awaiting a reset, half restored and standby were encoded in the two cuts of `ForcedRecovery`, with one magic value. Each tool outside the node had to remember them all, and outside tests found eight scripts in which one had not. A backup, an export and the mirror took a half-restored stream for whole, three kinds of restore set no guard, and a recovery dropped the mode.

## Options

| option | verdict |
|---|---|
| A field for the mode in the record | Records go to clients, backups and nodes of 0.4.0, which must still read them. And "half restored" depends on the stream's end, which the registry does not know. |
| Mend each tool's test of the cuts | It leaves the next tool to forget again. |
| A sealed type, derived from the record and the end | Chosen. `ForcedRecovery.modeAt` needs no format, and also gives the mode of what 0.4.0 has saved. A switch with no default fails to compile when a mode is added. |

## A recovery of a stream that is not open

A recovery must record the copy that it chose, since the other copies go by that. So it cannot simply stay a restore. It keeps the cuts instead, and later *gives way* to a restore of its own epoch, when a promotion, a mirror or a restore needs to change them. That is safe once the chosen copy has stored the recovery, which a survey shows. Older copies then share nothing with the stream as far as the record can tell, so a later recovery cannot fill holes from them.

Letting `taking` lower the cut of a recovery was the other way. It leaves no room for the ids of gone events, which a standby's record must have, and it cannot raise a cut for a restore that refills a recovered stream.

## A wrong guess

`modeAt` alone seemed enough for the registry. But a stream that awaits a reset after one recovery, and loses more in a second, also ends below its unconfirmed cut, and no restore owes it anything. So the registry also asks `hasCutsOfRestore`.

## Tests

`StreamModesTest` takes each mode through a backup, a check, a restore, an export, a salvage, a recovery, a mirror and a promotion.
