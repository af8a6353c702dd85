# Why a node wrote fifteen bytes for each of its own

**Problem.** Under its share of Hearthline at factor 1, a node takes 0.78 MB/s of its own events and wrote 11 to 14. On a slow disk that ten nodes shared, stalled flushes gave a p99 of 61 ms.

## The account

One node had its full share beside three peers, for which it was a witness. We read its journal's last 4,000 frames, and its threads' counts of written bytes. It made 900 flushes a second, on shared cores.
The programs are in [the patch of prototypes](variants/beat-and-spaced-flushes.patch), under `rig/`.

| what | MB/s | why |
|---|--:|---|
| End markers | 3.7 | Each frame was written together with the block after it, which said that the journal ends there. |
| Padding | 1.9 | A frame fills whole blocks of 4 KiB. |
| Three peers' events, as their witness | 2.5 | |
| The same events again | 0.5 | A statement repeats all that its owner has yet to flush. |
| Its own batches, and all headers | 0.8 | |
| Spills | 1.0 | |
| Merges | 0 to 0.4 | They add more as the store grows. |
| Filling new segments | 0 to 1.1 | This ends once enough are being recycled, within the first two minutes. |

The first two rows grow with the flushes, and not with the events. On a quiet machine the journal alone wrote 12.4 MB/s at 1,400 flushes, and 16.5 at 1,800.

**Wrong guess.** We had expected the witnesses' copies to be the largest part. The marker was, and it is only there for a salvage.

## The marker

It lets a salvage tell a complete journal from one whose last frame has been erased. The options were these.

1. **Write it only when the journal falls quiet.** The journal of every node that died under load would then count as damaged. Not built.
2. **Write a sector of it by direct I/O.** That needs a second way of writing, and a disk with sectors of 4 KiB writes the whole block anyway. Not built.
3. **Say what the next block already holds** (chosen). A frame ends with 8 bytes of fingerprint, in its padding. A later frame overwrites that block, and erasing it does not bring the old content back.

The writer remembers the fingerprints of what it wrote, 16 KiB for each segment, and they follow the file when it is recycled. So it reads nothing. New segments are filled with a line of text in each block, since zeros are what an erased block holds.
A frame still gets a marker where the next block is unknown or looks erased, which is so for the segments that a process finds at its start. Recovery uses neither proof, so only an earlier release's salvage would notice, and the trailer waits for cluster version 4.

## Repeated statements

A witness journalled every statement, though each takes the place of the one before. The longer a flush takes, the more statements wait, and each has up to 32 KiB. So a disk that fell behind was given more to write, and a disk that is shared passes that on to the owners.
A statement now replaces the one of its loop that is still queued. We did not show that this caused the p99 of 61 ms.

Writing only the difference from the last statement would save the 0.15 MB/s of repeats that are left. It was not built, since a salvage that skips a damaged frame would lose the chain.

## Measured

The same rig ran on shared cores that were busy, so the node made only 440 to 450 flushes a second. Each figure is of two windows of 15 s, in one run of each build.

| | before | after |
|---|--:|--:|
| The journal, MB/s | 6.0, 6.0 | 3.8, 3.8 |
| Of that, markers | 1.8 | next to none |
| Of that, statements, in bytes a frame | 5,600; 5,600 | 4,900; 4,700 |
| With spills and merges, in the second window | 7.4 | 5.2 |

So the marker gave 1.8 MB/s and the statements 0.35, and the node writes 6.6 bytes for each of its own where it wrote 9.5. At 1,400 flushes a second, 4 KiB less in each comes to 8.0 MB/s in place of 13.8, which is computed and was not measured.

**That is 30 to 42% less, and the aim was half.** What is left of the journal is the three witnesses' copies and one block for each flush. Only fewer flushes would cut that, and [they cost latency](packets-and-flushes.md).
The wave's limits were not measured with every disk held to 125 MiB/s.

**Checked by** `JournalEndTest`, which erases the last frame after each of 3,000 random ones, `JournalWithTrailersTest`, `CrashTest` with an upgrade in the midst of its crashes, and `WitnessJournalTest`.
