# Trying to break erasing and backups in buckets

A tester who had written neither feature went by their documents, on real processes. The machine was shared and often overloaded, so nothing here is a figure of speed.

## What was found

| fault | how it showed | outcome |
|---|---|---|
| A prune lost the tokens. | A `create --full` by a token that may only read saved no tokens. `prune` then deleted the only generation that had them, and exited with 0. | A generation now carries them forward. The same steps then restored the tokens. |
| An erasure was acknowledged and erased nothing. | It reused the id of a recent event, and was taken for that one's retry. Only a caller that builds its own `EventBlock` can do that. | It is now invalid, which the same steps showed. |
| An erasure just after `cluster finalize` was invalid. | The first one was told to run `cluster finalize`, in both of two runs. The next, milliseconds later, worked. | It was still so when this check ended. |
| A restore gave bad advice. | It said to make a new token for the holder of a revoked one. | The line is gone. |
| A prune did not always verify. | With nothing to delete, `prune --dry-run` exited with 0 on a damaged generation. | It was changed, and not checked again here. |
| Stray characters in a key were not named. | A control character made the command outlast the test's timeout. A no-break space was called a wrong secret. | The same. |

## What held

**Erasures through faults.** The episode `erasures_through_faults` of the [promise check](../testing/promise-check/README.md) came out of this. Four nodes and three members meet two faults at a time during waves, and one node returns on an old disk.
Each answered erasure is followed at once by reads and a new tail over Java, HTTP or gRPC, while every node keeps tails of the busiest streams open. Two runs of drafts had 1,042 and 1,137 answered erasures, and no answer broke a promise.
The finished episode, with seed 3, had 1,149. Promises 154 and 155 held in 65,128 and 12 comparisons. That run still exited with 1: before the episode began, 52 HTTP answers took over 2 s, which breaks 12 and 34. The cores were shared with a build and other clusters, and it was not run again.
A record in which one erased event was shown, one other was erased, or one key was changed, failed the check each time.

**The files.** The search decompresses whatever begins like a zstd frame. It finds events before a wipe and unerased ones after it, so it is not blind.

- On 300 idle streams, 1,021 events were erased while a node was cut from its peers, lost one link or was dead, and just before all were killed. No node held an event that was erased before the time that it gave. Those that might have missed an erasure gave no new time.
- With `--wipe-within 1h` and no `--now`, erased, truncated, deleted, expired and surplus events at factors 1 and 3 were gone after ten minutes.
- The registry's directory and the logs held no event.

**Going back.** A cluster of 8f5231ee was rolled onto this build, wiped, and rolled back, with every event intact. Erasing was refused until it was finalized. Erased events stayed erased in a salvage and a forced recovery that included a directory from before the erasure,
in backups and restores by the old command line, and in reads during a restore. They also did when damage cut a restore short of the erasure.

**Rights and input.** Twenty odd bodies, eight forged blocks under each of three tokens, and six forged or edited imports erased nothing that they should not.

**Buckets**, on SeaweedFS. Each object of two generations was deleted in turn, and each large one cut in half. `verify` named all that a restore of the last generation needed. Without the last manifest it used the generation before, and said so.
Sixteen rounds of four overlapping creates and prunes, killed and paused at random, left a backup that verified each time and restored exactly. A killed server ended the run with exit code 1 after 45 s, and the next run finished.
After an interrupted `--full`, an erasure, truncation or deletion, another `--full` and a prune, no file held the content. Of 93 forms of the credentials file, none was misread without an error.

## Wrong guesses, and what was not tried

- The likeliest leaks seemed to be a shared tail's buffer, a resumed `--full` that keeps the earlier run's file, and a restore that shows the content until it reaches the erasure. None leaked.
- One node stopped cleanly, unasked, in the first run. It was paused at the moment when the shell that had started the run ended, so a signal from outside is the likely cause. Later runs had a session of their own, and none did it.
- The episode's first draft named every export alike. A failed export leaves its file, so the second run compared none.
- Not tried: Amazon S3 itself, TLS to the bucket, a server without conditional puts, split backups, and a wipe on a full or damaged disk or of gigabytes.
