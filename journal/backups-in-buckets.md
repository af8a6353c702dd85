# Backups in a bucket

A backup could go only to a directory, so one that outlasts the site needed a second tool, which knew nothing of generations. The aim was the same promises in S3 through the same code, at four fifths of a directory's speed.

## What a bucket lacks

The format's code now calls a `BackupStore`. Four things that it had taken from the file system do not exist in a bucket.

| a directory has | options | choice |
|---|---|---|
| A file that grows | Multipart uploads show nothing until they end, so an interrupted run would lose a whole segment, and they have 10,000 parts at most. Objects of a fixed size need padding at each checkpoint. | Pieces that end with a frame and are named after their offsets. The first keeps the old name, so the format is still 1, and a backup can be copied either way. |
| A rename that orders writes | The index was rewritten every two seconds. A retry of an old put could land after the last, and break a finished generation. Numbered indexes would pile up. | One checkpoint under another name, of which every version is harmless. |
| A lock that ends with its holder | A lease needs clocks, and a paused holder outlives it. | No lock. A run claims its generation with a conditional put, and builds only on what lower numbers have stored. |
| Cheap small reads | A request for each extent is one for each short stream. | Small extents come from a cache of blocks of 512 KiB, four ahead. A long stream reads eight extents ahead. |

Pieces have 8 MiB and not the 64 of the first design, because about twenty are in memory at once.

**A prune has no lock either.** It refuses while the newest generation is unfinished, and a run lists the earlier generations only after its claim. So one of the two sees the other. A slow run that a later one has overtaken gives up at its end, since a prune may have taken what it builds on. Giving up as soon as a later run has *begun* was simpler, but then a schedule that is shorter than a run would never finish one.

**A server that does not answer is not damage.** In a directory, a file that cannot be read costs only its streams, and a restore cuts them short. In a bucket only "no such key" does that, and anything else ends the command.

## What the tests found

- `FlakyBucketTest` fails, repeats and delays calls, and runs other commands while one is paused. Its seed 29 showed "no finished generation" for a sound backup, because a prune had replaced all that the reader had listed. The reader now lists again.
- It notices four planted faults: a checkpoint under the index's name, a flush that does not wait, an unconditional claim, and a failed read that counts as damage. In 40 seeds it missed the two guards of a prune, so each has a scenario of its own.
- I assumed that the SDK retries whatever the network does. A proxy that cuts connections showed that it gives up on an answer which ends within its XML. Cutting answers at every other byte (`CutAnswersTest`) then showed that the JDK takes cut headers for a whole answer. So `Retries` replaces the SDK's, a download checks its length, and a listing replaces HEAD, whose answer cannot be checked.
- I assumed that giving the SDK an empty set of profiles keeps it out of the home directory. It parses those files all the same, in two places, and a malformed one failed the command. Their paths now name no file.

## Tokens

A token's text holds its id. Creating the token again under a new id needed no change of the registry, but nodes would have had to look tokens up by their hashes, and an operator who revoked the id in the text would have hit another token. Replaying creations and revocations until the ids fit works only in a table that is empty. So cluster version 4 has `RestoreToken`.

The danger is a token that was revoked after the backup. Revoked ones are restored as revoked, later generations are consulted, and nothing in the target is overwritten. The rest cannot be known, so each token is printed.

I first let a run that may not list the tokens save none. A reviewer then made a full backup with such a token, and `prune` deleted the only generation that had them. Making the prune refuse would have kept all old events for the sake of a few rows. So each generation carries forward what its run could not read, with the time at which the tokens were read, as it does for a stream that it cannot read. A prune also skipped its verification when it had nothing to delete, and so exited with 0 on a damaged backup. It now always verifies.

## Speed

The backup had 20,000 streams, the longest of 45,000 events and most of three, with 905 MiB that compress to 446. SeaweedFS, a node, the registry and the command shared six cores with other work, so the runs are noisy. They alternated, and the times are in seconds, with the JVM's start.

| | directory | bucket | share of the directory's speed |
|---|---|---|---|
| `create` | 16.0, 14.8, 16.7 | 18.6, 18.4, 16.7 | 0.86, 0.81, 1.00 |
| `restore` | 21.6, 22.4, 27.6 | 26.6, 31.5, 32.4 | 0.81, 0.71, 0.85 |
| `verify` | 3.7, 4.3 | 11.0, 8.3 | 0.33, 0.51 |

One restore of three missed the aim. From a bucket the command used about 11 s more of processor time, and the server 4 s on the same cores. A restore reads each stream twice, once to find where damage would cut it. Nothing was measured over a real network, so the gain of reading ahead is unknown.
