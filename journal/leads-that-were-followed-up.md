# Leads of outside tests, and what became of each

Each outside test of 70ac8b2b and of the later fixes ended with suspicions that it had no time for. We compared each with the journal and the code.
"Reproduced" means that a test in the project failed before the fix. The rest were only read. [Some later leads](leads-after-the-second-release.md) are listed apart.

## Reproduced and fixed

| lead | file |
|---|---|
| A witness trusts its file after a failed flush, and loses a statement. | [witness-trusts-a-half-saved-file](bugs/witness-trusts-a-half-saved-file.md) |
| 1,024 findings of damage at factor 1 hide all others. | [lasting-damage-hides-other-damage](bugs/lasting-damage-hides-other-damage.md) |
| A removal beside a suspended member leaves one voter. | [removal-leaves-one-voter](bugs/removal-leaves-one-voter.md) |
| A difference of views does not apply. | [difference-of-views-does-not-apply](bugs/difference-of-views-does-not-apply.md) |
| A search for a time is refused at every try. | [search-starts-over-at-every-retry](bugs/search-starts-over-at-every-retry.md) |
| A loop compacts its rows for ever. | [compaction-of-rows-never-ends](bugs/compaction-of-rows-never-ends.md) |
| A tiny cap means no cap. | [tiny-cap-means-no-cap](bugs/tiny-cap-means-no-cap.md) |
| A blank line after a byte-order mark fails an import. | [blank-line-after-a-byte-order-mark](bugs/blank-line-after-a-byte-order-mark.md) |

## Fixed before

| lead | where |
|---|---|
| Nothing compares the registry's members, and a replay gives a node other witnesses. | [registry-members-diverge](bugs/registry-members-diverge.md) |
| An old witness's testimony stands, and an old copy of a node that only witnesses passes as sound. | [evidence-of-an-old-disk-is-unused](bugs/evidence-of-an-old-disk-is-unused.md) |
| An early directory inherits a vouch. | [early-directory-inherits-a-vouch](bugs/early-directory-inherits-a-vouch.md) |
| A recovery takes an unproven member for up to date. | [gaps-in-the-checks-of-a-recovery](bugs/gaps-in-the-checks-of-a-recovery.md) |
| A refused connection counts as a stop, also for revocations. | [recovery-beside-cut-off-nodes](bugs/recovery-beside-cut-off-nodes.md) |
| A new stream is put on a node that awaits testimony. | [new-stream-on-an-unverified-node](bugs/new-stream-on-an-unverified-node.md) |
| A member on a full disk is told to start on an empty directory. | Its message now names a full disk first, and requires a leader elsewhere. |
| Interrupted snapshots fill a disk. | [interrupted-snapshots-stay-on-disk](bugs/interrupted-snapshots-stay-on-disk.md) |
| A restore omits an emptied stream. | [backup-forgets-an-unreadable-stream](bugs/backup-forgets-an-unreadable-stream.md) |
| A backup misses a deletion, or holds half of a set of metadata, or less than a count. | [backup-of-a-changing-stream](bugs/backup-of-a-changing-stream.md), [count-overtakes-a-backup](bugs/count-overtakes-a-backup.md) |
| A backup lacks the factor that is owed. | [restored-stream-forgets-its-past](bugs/restored-stream-forgets-its-past.md) |
| `--generation` mixes days. | [damage-stops-a-whole-restore](bugs/damage-stops-a-whole-restore.md) |
| A salvaged backup does not record a missing node. | [salvage-exits-0-with-less](bugs/salvage-exits-0-with-less.md) |
| An import compares only ids. | [restore-changes-another-stream](bugs/restore-changes-another-stream.md) |
| Imported times that fall expire late, and cost a mark each. | [imported-events-outlive-their-age](bugs/imported-events-outlive-their-age.md) |
| Backups fail over slow links, and exports crawl or refuse long names. | [transfers-count-requests](bugs/transfers-count-requests.md), [export-crawls-on-released-nodes](bugs/export-crawls-on-released-nodes.md), [export-replaces-a-link](bugs/export-replaces-a-link.md) |
| An exact retry is called invalid. | [late-retry-is-called-invalid](bugs/late-retry-is-called-invalid.md) |
| A backward read from a time comes back empty, and one wrong stamp makes every search a scan. | [read-from-a-time](bugs/read-from-a-time.md) |
| An opening id beyond the end is told "lost". | [id-beyond-the-end-is-called-lost](bugs/id-beyond-the-end-is-called-lost.md) |
| Metadata has revision 0, skips revisions, puts an old limit back, or outlives its stream. | [metadata-revision-is-always-0](bugs/metadata-revision-is-always-0.md), [metadata-subscription-skips-revisions](bugs/metadata-subscription-skips-revisions.md), [conditional-set-puts-an-old-limit-back](bugs/conditional-set-puts-an-old-limit-back.md), [old-metadata-stream-and-deletions](bugs/old-metadata-stream-and-deletions.md) |
| `stream heads` exits with 0 on a full disk. | [lost-output-exits-0](bugs/lost-output-exits-0.md) |
| A rebalance empties a restarting node. | [rebalance-empties-a-restarting-node](bugs/rebalance-empties-a-restarting-node.md) |
| Kubernetes takes a second pod, and a cut-off node stays ready. | [ready-before-it-has-caught-up](bugs/ready-before-it-has-caught-up.md), [callers-stay-on-a-cut-off-node](bugs/callers-stay-on-a-cut-off-node.md) |
| Listings, elections, history or tails exhaust a heap, and large batches starve. | [read-token-crashes-the-registry](bugs/read-token-crashes-the-registry.md), [replication-ran-nodes-out-of-memory](bugs/replication-ran-nodes-out-of-memory.md), [history-expands-in-the-queue](bugs/history-expands-in-the-queue.md), [budgets-together-exceed-the-heap](bugs/budgets-together-exceed-the-heap.md), [large-batch-waits-for-ever](bugs/large-batch-waits-for-ever.md) |

## No loss and no wrong answer, by reading

| lead | why it stays |
|---|---|
| An interrupted merge leaves deleted events in a table. | No answer shows them, though they take space until those runs are merged again. |
| A table that lacks the end of its spare index counts as a lost disk. | The node refuses a file that was cut short, and deletes nothing. |
| A salvage keeps only the events before a hole. | It names the stream, and exits with 1. |
| A stream that grew beyond position 2^62 cannot be imported, and an age of 2^63 ms cannot be sent back over HTTP. | Both are refused with their reason. |
| A group in a BatchAppend ends "unknown" after a failover. | That is true. Splitting it could store a later append before one that is in doubt. |
| An event of 18 MiB ends a whole BatchAppend, and a shed question ends a subscription. | Each caller gets an error that is true. |
| By the letter of the standard, a message without an id clears a reconnected reader's last id. | Chromium keeps the id, and no reader that drops it was shown. Repeating it would look like a repeated event to a script that counts ids. |
| A gRPC client that also offers HTTP/1.1 is given that. | No such client could be run. Preferring HTTP/2 would lock browsers out. |
| The trailer `stream-name` is percent-encoded. | A header holds only ASCII. |
| A cut-off node lets in every third request for gossip, whoever sends it. | A client that is turned away is told to retry. |
| A caller can use another's ticket, or misstate its age. | It needs the admin right, and can only make changes that it may make anyway. |

## Still in the code, and not reproduced

| lead | what it would cost |
|---|---|
| A node counts as stopped once another has its IP address, though a floating address can move. | A forced recovery could fork a stream. |
| A complete salvage counts as final when it is restored for a second time. | A tail could miss events with no error. |
| A copy renews its last mark of birth in place. | Events could expire late by a node's downtime. |
| A native client may store the highest revision of metadata. | The next revision would overflow. |
| A stream whose live majority needs a member that is far behind counts as degraded. | The status would not call it waiting. |
| A recovery of one stream ends a vouch's effect on the others, or chooses an heir that awaits testimony. Late testimony does not end a wait for a dead target, and a full witness cannot flush a retirement's probe. | A stream or a command would wait. |
| The size of a history never falls, and queued repairs are not withdrawn. | Moves would be slow, or needless. |
| Age clocks start from the last time that fc342921 had confirmed. | Reads would be refused for longer after that upgrade. |
