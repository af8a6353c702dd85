# Bugs

One entry for each bug in the system: what it was, how it was found, and what it taught.

- [A candidate could adopt a log other than the one that was voted](adopting-from-a-changed-log.md)
- [A backward read could loop for ever on a damaged key](backward-read-loops-on-damaged-key.md)
- [A target that had just been given up was chosen again](bad-target-chosen-again.md)
- [The bulk comparison missed a leader that had left the record](comparison-misses-departed-leader.md)
- [Events that were both damaged and gone blocked their stream](damaged-and-gone.md)
- [A change that had taken effect was answered "deleted"](deleted-after-effect.md)
- [A conditional deletion took appends that were acknowledged after its check](deletion-takes-later-appends.md)
- [A drain was done, and the drained node held streams](drained-node-refilled.md)
- [With TLS, no peer could connect](early-frames-decrypted-twice.md)
- [gRPC's "stream exists" was checked, and then the write was unconditional](exists-checked-before-the-write.md)
- [Expired events were shown from above damaged history](expired-above-damage.md)
- [A read that failed passed for "there is none"](failed-read-passes-for-absence.md)
- [What had failed to flush was trusted after a restart](failed-flush-trusted.md)
- [What the first 10,000 seeds found in the core](first-simulator-runs.md)
- [A full disk stopped a node for good](full-disk-stops-a-node.md)
- [A merge that a full disk cut short was not tried again when room returned](abandoned-merge-is-not-retried.md)
- [Full followers went on filling through elections](full-followers-fill-through-elections.md)
- [A stamp from the future kept deleted events on disk](future-stamp-keeps-deleted-events.md)
- [The gRPC server wrote frames inside a frame](frames-inside-a-frame.md)
- [One gRPC read could have a gap inside it](grpc-read-with-a-gap.md)
- [Half of an append was stored](half-an-append.md)
- [After a restart of everything, the cluster said that it was healthy before it was fast](healthy-before-it-is-fast.md)
- [A new sole owner forgot a vote while former members still competed](heir-forgets-its-vote.md)
- [HTTP ignored a deletion's condition, and the first of two keys](input-that-was-ignored.md)
- [The journal was not reused for as long as an import saturated the disk](journal-not-reused-during-an-import.md)
- [An append to a settled stream was answered after 9 s while the registry was down](late-answer-without-registry.md)
- [A lone owner could forget what it had synced](lone-owner-forgets-its-sync.md)
- [Streams lost in mid-move counted as moving for ever](lost-streams-count-as-moving.md)
- [A merge made one wrong read permanent](merge-makes-a-misread-last.md)
- [A merge destroyed a chunk that it could not read](merge-destroys-what-it-cannot-read.md)
- [Names with one hash stalled a node](names-with-one-hash.md)
- [Nine unfinished requests blocked every HTTP append](nine-requests-block-all-appends.md)
- [A shortage of file descriptors stopped the node](no-descriptor-stops-storage.md)
- [One client could run a node out of memory by reading](one-reader-exhausts-the-heap.md)
- [Pausing a capped wave made it copy faster](pause-lifts-the-cap.md)
- [One wave's cap held up all other waves, drains and repairs](one-cap-holds-every-move.md)
- [The moves of a cancelled wave crawled at the cap of a paused one](stopped-waves-share-a-cap.md)
- [The admin of a prefix could keep the operator from starting a wave](prefix-admin-takes-every-wave.md)
- [A node was reported proven, and some of its streams then could not lose a peer](proven-before-every-replica-is.md)
- [A forward read of a busy stream went on until it had its limit](read-chases-the-tail.md)
- [A forced recovery could keep half of an append](recovery-inside-an-append.md)
- [A start that was refused put a sound disk out of use](refused-start-sets-a-disk-aside.md)
- [A node could lose the registry when its members were replaced](registry-link-missed-new-members.md)
- [A restarted registry member never got back in](registry-member-deaf-after-cold-start.md)
- [A linearizable read could stop a registry member for ever](registry-read-barrier-deadlock.md)
- [A node that was restarted under load stayed down](restarted-into-a-crowd.md) (not fixed)
- [One oversized admin request unseated every registry leader in turn](request-larger-than-a-log-entry.md)
- [Two replicas disagreed about an event's time](restamped-in-place.md)
- [A change of retention that the replicas never heard of](retention-nobody-hears-of.md)
- [A leader retired before it had proven itself](retired-before-it-was-proven.md)
- [Retries kept a cluster down, and spread one node's trouble to all](retries-keep-a-cluster-down.md)
- [A salvage could bring back a history that an earlier recovery gave up](salvage-of-an-abandoned-history.md)
- [A recovery preferred an unacknowledged tail, and used positions again](recovery-chose-badly.md)
- [Two starts on unmounted volumes lost replicated streams](unmounted-volume-retires-its-node.md)
- [A restarted node waited for registry members that had been replaced](restart-forgets-the-registry.md)
- [Five faults that a review of the statuses and of recovery found](review-of-statuses-and-recovery.md)
- [A busy node's HTTP answer looked like the end of the stream](short-answer-in-a-crowd.md)
- [A shrink could keep the one damaged copy](shrinking-onto-damage.md)
- [Readers over HTTP or gRPC could run a node out of memory](slow-tails-exhaust-the-heap.md)
- [A gRPC client that opened thousands of calls at once could lose its whole connection](burst-of-calls-loses-its-connection.md)
- [History that was only staged came back in place of new events](staged-history-returns.md)
- [Compaction at the lowest priority brought a busy node down](starved-compaction.md)
- [A starved registry elected no leader](starved-registry-elects-nobody.md)
- [Sealed states that decoded, and could not be sealed again](states-that-decode-and-do-not-seal.md)
- [An append that shared only its first id with an old one was acknowledged and not stored](retry-known-by-its-first-id.md)
- [After a recovery, a retry stored deleted events anew](retry-after-a-recovery.md)
- [A recovery showed again, unasked, what a count had hidden](count-after-a-recovery.md)
- [After a recovery, a retry showed again what a limit had hidden](retry-of-a-hidden-event.md)
- [An id from the middle of a bulk append was stored again](id-from-the-middle-of-a-bulk-append.md)
- [A tail went silent on an owner that never heard of its own promotion](tail-left-on-a-promoted-owner.md)
- [A cluster that fell behind never came back](the-idle-leader.md)
- [Truncating before position -1 deleted the whole stream](truncating-before-minus-one.md)
- [An unproven node could be promoted to be the whole quorum](unproven-sole-target.md)
- [One unreadable sector stopped the node, each time](unreadable-sector.md)
- [Tails on upgraded streams waited behind streams that were down](upgraded-tails-go-silent.md)
- [A stream that was recovered with no events could not be recovered again](recovered-empty-and-lost-again.md)
- [A home with no record of a stream holds its append for three seconds](new-home-waits-for-the-registry.md)
- [A conflict was answered while its stream was still closed](answered-while-closed.md)
- [An evicted replica was changed, and sealed over the live one](evicted-replica-sealed-over-the-live-one.md)
- [A sound disk was set aside for a position of its previous boot](position-of-an-earlier-boot.md)
- [With no UTF-8 locale, the command line altered names and text](arguments-altered-by-the-locale.md)
- [`--expect -1` dropped the condition](expect-minus-one.md)
- [A recovery took a damaged journal for a short one](recovery-stops-at-journal-damage.md)
- [A recovery did not notice an erased last frame](erased-last-frame.md)
- [A false vouch hid events from the feed](false-vouch-hides-event-from-feed.md)
- [A recovery took a damaged state for no copy](recovery-takes-a-damaged-state-for-no-copy.md)
- [A recovery gave up the intact events after a hole](recovery-gives-up-events-after-a-hole.md)
- [A recovery chose a damaged survivor over a sound copy](recovery-chooses-a-damaged-survivor.md)
- [Two recoveries at once, or one late part, cut the recovered stream](two-recoveries-at-once.md)
- [A recovery onto a dead node deleted the last copy](recovery-onto-a-dead-node.md)
- [An admin of one prefix could stop every node with one Restore](restore-with-a-negative-rank.md)
- [One listener's Error closed the whole client](listener-error-closes-the-client.md)
- [The command line reported an unknown deletion as a plain failure](command-line-hides-an-unknown-outcome.md)
- [`read` and `tail` stopped at one valid event, and printed others altered](read-alters-json.md)
- [`read` printed a gap, and exited 0](read-prints-a-gap.md)
- [A node was retired without force though its disk had the only copy of an event](retiring-a-disk-that-is-needed.md)
- [A stream was called lost though only one of its three nodes was retired](called-lost-with-a-majority-left.md)
- [A node was called safe to wipe while new streams were given one copy on it](safe-while-new-streams-get-one-copy.md)
- [`node safe-to-restart` called a node safe to wipe though its disk was needed](safe-though-its-disk-is-needed.md)
- [The cluster was "healthy" and a node "safe" beside a peer whose disk was full or hung](safe-beside-a-full-disk.md)
- [A second recovery passed over a copy that was only shorter](second-recovery-passes-over-a-prefix.md)
- [A recovery could splice two histories where a commit came later than its ballot](recovery-trusts-a-late-commit.md)
- [A recovery gave up a damaged tail that a copy of an earlier ballot had intact](recovery-passes-over-an-earlier-ballot.md)
- [A clone or a namesake displaced a node that was running](newcomer-displaces-a-running-node.md)
- [A paused node woke and replayed an old admin request](stale-admin-request.md)
- [A wave was done while its streams had one copy or two](wave-done-too-soon.md)
- [A wave with `--on NODE` was done though streams that it had selected had one copy](wave-on-a-node-forgets-its-streams.md)
- [A cancelled wave dropped copies after a later one was done](plan-of-a-cancelled-wave.md)
- [Streams that served were listed as waiting](serving-stream-listed-as-waiting.md)
- [An accepted drain left a wave, or itself, unable to end](drain-that-blocks-a-wave.md)
- [A wave never ended while streams were being created](wave-never-ends-while-streams-are-created.md)
- [Two of three copies stayed in one zone for good, in a healthy cluster](two-copies-in-one-zone.md)
- [One wave onto chosen nodes hid every other stream that lay on them in too few zones](onto-excuses-other-streams.md)
- [One wrong clock deleted unexpired events, or had a retry stored twice](one-wrong-clock.md)
- [A node that booted alone trusted one machine's clock](lone-node-trusts-one-clock.md)
- [An expired event showed again after a boot with a slow clock](slow-clock-after-a-boot.md)
- [A clock that was a second fast hid a young event](clock-a-second-out.md)
- [One slightly slow clock takes the agreed time back](slow-clock-takes-the-time-back.md)
- [The carried time followed one fast clock](carried-time-follows-a-fast-clock.md)
- [The first node after a cold start refused appends, and the status did not say so](first-node-waits-unlisted.md)
- [A node's wrong timer deleted young events while the clocks did not agree](unchecked-timer-deletes-young-events.md)
- [An event that was stamped in the future showed again when its time came](stamp-from-the-future-shows-again.md)
- [The search for expired events leapt over some, and they showed again](search-leaps-over-expired-events.md)
- [A fast timer in the registry still ended the hold on retries early](fast-registry-shortens-the-hold.md)
- [A retry that began within two minutes outlasted the memory of ids](retry-outlasts-the-ids.md)
- [A paused leader made a tail skip events that were kept](paused-leader-skips-a-tail.md)
- [A limit that had been lifted, with an answer, landed afterwards](lifted-limit-lands-later.md)
- [The winner of a position was told that it had lost](winner-is-told-conflict.md)
- [A conditional deletion was not refused while the registry was down](deletion-not-refused-without-registry.md)
- [Two registry members voted under one Raft id](two-members-with-one-raft-id.md)
- [A registry that was behind its nodes went unnoticed, and the cure destroyed its newest data](registry-behind-its-nodes.md)
- [One flipped bit was copied to every registry member](damaged-snapshot-spreads.md)
- [Statuses froze while the registry could not commit](statuses-froze-with-the-registry.md)
- [A paused node ran old requests when it woke](paused-node-runs-old-requests.md)
- [One gRPC message, with no token, killed a node](grpc-message-swells.md)
- [Asking for the view killed nodes](asking-for-the-view-kills-nodes.md)
- [Connections that sent nothing stopped a node](idle-connections-stop-the-node.md)
- [Metadata was confirmed while an older limit went on deleting](metadata-confirmed-but-not-in-force.md)
- [HTTP altered input before acting on it](null-drops-the-condition.md)
- [Binary metadata came back altered over HTTP](binary-metadata-altered.md)
- [A "no stream" append was told that it lost to its own event](no-stream-retry-conflicts-with-itself.md)
- [gRPC said UNAUTHENTICATED, and then stored the append](grpc-denied-yet-stored.md)
- [JSON took far more memory than its bytes](json-swells.md)
- [One admin request killed a small node](admin-request-with-millions-of-names.md)
- [HTTP/2 frames of an unknown type piled up without a bound](unknown-http2-frames-pile-up.md)
- [Another site's page created streams on a plain node](another-site-creates-streams.md)
- [Appends whose caller had gone locked everyone out of HTTP and gRPC](abandoned-appends-lock-others-out.md)
- [One idle token kept everyone from opening a tail](one-token-holds-every-subscription.md)
- [A revoked token kept working while it flooded the registry](revoked-token-floods-dry-runs.md)
- [A node that was cut off from the registry honoured a revoked token](cut-off-node-honours-a-revoked-token.md)
- [The system deleted sound copies, since it took "left out" for "held elsewhere"](left-out-was-taken-for-copied.md)
- [A left copy was freed on the word of a node that had been retired](freed-on-a-retired-nodes-word.md)
- [An owner on an old disk aborted its move, and with it events that three disks had acknowledged](owner-aborts-without-asking.md)
- [Damaged history stayed damaged beside a sound copy](mends-that-never-came.md)
- [A copy that had just left called a sound stream lost](left-copy-says-lost.md)
- [A late mend replaced new events with abandoned ones](late-mend-after-a-recovery.md)
- [Two old disks of five proved each other, and lost an event](two-old-disks-prove-each-other.md)
- [The registry hung on a leader that could not flush, or that the nodes could not reach](registry-hangs-on-its-leader.md)
- [A registry leader with a slow disk did not give way](slow-registry-leader-stays.md)
- [The survivors of a registry could not be brought back](vouched-survivors-elect-nobody.md)
- [There is no way on from a registry that is behind its nodes](no-way-on-from-a-registry-that-is-behind.md)
- [Any lost stream kept a node from replacing its disk](any-lost-stream-blocks-a-new-disk.md)
- [`node retire --force` missed a peer that had just died, and counted only afterwards](force-misses-a-peer-that-just-died.md)
- [Old copies that were vouched for overwrote a newer member that had been out of reach](vouched-copies-overwrite-a-running-member.md)
- [A slow flush could hide that the registry was old](slow-flush-hides-an-old-registry.md)
- [The registry stopped with two of three members up](registry-stops-with-two-of-three-up.md)
- [One lost answer could keep a new registry leader from ever serving](lost-answer-stops-the-registry.md)
- [A registry leader could halt as it was deposed](deposed-registry-leader-halts.md)
- [A floor that was left behind proved an old copy of a registry member](stale-floor-proves-an-old-copy.md)
- [Streams that served were counted as waiting](serving-stream-counted-as-waiting.md)
- [Vouching for a registry member could overwrite the newest copy](vouching-overwrote-the-newest-copy.md)
- [One client's appends overtook each other, with no retry](append-overtakes-an-inquiry.md)
- [The simulator took "deferred" for an answer](deferred-taken-for-an-answer.md)
- [A node ran out of memory after every start](large-states-kill-every-start.md)
- [Large appends exhausted the heap, or overflowed a buffer](large-appends-exhaust-the-heap.md)
- [A merge needed room for a second copy of its longest stream](merge-needs-room-for-a-whole-stream.md)
- [A disk that something else filled stopped the node](filled-disk-stops-a-node.md)
- [A node did not start on a disk that something else had filled](no-start-on-a-filled-disk.md)
- [A stream that was being written never left a slow disk](written-stream-stays-on-a-slow-disk.md)
- [A leader that could not commit ran out of memory](uncommitted-grows-with-each-election.md)
- [A lagging member ran out of memory in its own election](candidate-fetches-without-bound.md)
- [On a slow link the client stored an append twice, and a bulk load collapsed](slow-link-stores-twice.md)
- [Suspicions of lost data, and what became of each](suspicions-of-lost-data.md)
- [A resumed tail skipped events after its stream got shorter](resumed-tail-skips-new-events.md)
- [A tail on history that no copy could serve retried for ever](tail-retries-for-ever.md)
- [A tail was silent while its leader's disk hung](tail-silent-on-a-hung-disk.md)
- [A tail was silent on a leader that had been replaced](tail-silent-on-a-deposed-leader.md)
- [After a failover, an idle tail got an event up to 10 s late](held-tail-is-late.md)
- [Without the registry, a client never found a stream that had moved](moved-stream-is-never-found.md)
- [A first limit could land after a later deletion had been answered](first-limit-lands-after-a-deletion.md)
- [A plain append showed as metadata and applied no limits](plain-append-shows-as-metadata.md)
- [A request that was held up on its way looked new](held-up-request-looks-new.md)
- [A stream's replicas took 3 to 8 s to show](replicas-are-slow.md)
- [A prefix's admin ended a node while the registry was paused](large-admin-requests-pile-up.md)
- [A flood of small requests ended a small node](flood-of-small-requests.md)
- [An append waited for a stalled disk without a deadline](append-waits-for-a-stalled-disk.md)
- [Checks and tests that had been eased after they failed](checks-that-excused-too-much.md)
- [Promises that a documented limit took back](promises-that-limits-took-back.md)
- [Two deletions that expected the stream to exist both succeeded](two-deletions-both-succeed.md)
- [An event that expired while its age limit was being lifted showed again](lifted-age-brings-back.md)
- [HTTP answered late on a node that had just started](http-deadline-starts-late.md)
- [Callers that do not back off slow a mass failover (partly open)](eager-callers-stall-a-failover.md)
- [At factor 1, a slightly old disk passed for a good one](old-disk-passes-for-good.md)
- [A sound witness was given up without force, and an old disk then passed for a good one](retirement-throws-away-a-testimony.md)
- [A process that a copy of its disk had displaced could still answer, or keep a tail silent](displaced-process-slips-past-its-fence.md)
- [A stream at factor 1 forks if its node and its witness are both started from snapshots](node-and-witness-both-cloned.md)
- [A process that restarted beside a dead peer froze its streams](restart-beside-a-dead-peer.md)
- [A stream in mid-promotion froze without the registry, and one whose leader was cut off from it was never repaired](moves-need-the-registry.md)
- [A stream that was truncated often never finished a move](deletions-starve-a-move.md)
- [A recovery took a sound copy for a damaged one](recovery-takes-a-sound-copy-for-damaged.md)
- [A change of retention had no deadline while its leader's disk stalled](change-waits-for-a-stalled-disk.md)
- [A copy that had left mended a later owner with a forgotten event](later-owner-takes-a-forgotten-mend.md)
- [The only node of a cluster answered reads after a copy of its disk had taken its place](displaced-lone-node-reads.md)
- [One change of limits took effect twice, and undid a later one](limits-set-twice.md)
- [A set of gRPC metadata stayed half made](metadata-half-set.md)
- [A retry of a set of gRPC metadata set its limits again](metadata-retry-sets-limits-again.md)
- [Metadata outlived a stream that was deleted for good by another API](metadata-outlives-its-stream.md)
- [Replaced metadata put its limits in force after its successor was confirmed](replaced-metadata-stays-in-force.md)
- [A deletion was told "done" though its condition had failed](deletion-takes-credit-for-another.md)
- [A gRPC read showed a stream that was being created anew as there and empty](recreated-stream-reads-as-empty.md)
- [A gRPC append that its client cancelled was stored in part](cancelled-append-is-stored-in-part.md)
- [A stream said "deleted", and went on acknowledging appends that later vanished](deleted-stream-takes-appends.md)
- [A stream that was deleted for good answered "lost" once its nodes were retired](deleted-stream-says-lost.md)
- [A late retry of a gRPC "no stream" append brings its deleted event back](late-no-stream-retry-recreates.md)
- [A restored stream whose events had all expired counted as deleted](restored-stream-counts-as-deleted.md)
- [A read of history waited for a stalled disk without a deadline](read-waits-for-a-stalled-disk.md)
- [A recovery brought a stream back empty, unasked, from the copy that a move had just begun](recovery-takes-an-unfinished-copy.md)
- [The client's backlog starved itself after a long outage, and held up later calls](backlog-starves-itself.md)
- [A stream waited for a leader that lost packets](leader-that-loses-packets.md)
- [A recovery chose a node with a full disk, on every run](recovery-picks-a-full-node.md)
- [An admin request went back and forth between nodes that were cut off from the registry](admin-request-circles-cut-off-nodes.md)
- [A tighter limit whose leader had died took effect when that node returned](tighter-limit-lands-late.md)
- [Without the registry, a stream at factor 1 stopped though its node reached its peers again](witnesses-are-not-replaced-without-the-registry.md)
- [After a large import, or a failover, a stream refused even single events for minutes](import-freezes-its-stream.md)
- [After a power cut that one machine did not survive, no node started and none could be retired](no-node-starts-and-none-can-be-retired.md)
- [A stream in a move to a single node stopped without the registry, once that node had evicted its replica](evicted-target-waits-for-the-registry.md)
- [A dead node's late heartbeat let its peer be retired without force](late-heartbeat-vouches-for-the-dead.md)
- [A retirement took a node's last heartbeat for the time of its death](retirement-trusts-the-last-heartbeat.md)
- [`stream recover --all` skipped the streams that wait for a retired disk, and reported success](recovery-trusts-a-stale-view.md)
- [A machine that was put back with its memory passed for one that had only paused](machine-put-back-with-its-memory.md)
- [A stream at factor 1 froze in mid-move when its machine rebooted and a target was down](rebooted-owner-waits-for-a-dead-target.md)
- [A witness forgot all that it knew after one wrong read](witness-forgets-after-one-wrong-read.md)
- [Events were freed while their age limit was being lifted, and vanished at the next failover](freed-while-its-limit-was-lifted.md)
- [The registry elected no leader, with all three members up](trial-votes-keep-the-winner-from-standing.md)
- [A clean stop without the registry was worse than a kill](unheard-farewell-loses-the-proof.md)
- [A node that had been paused let in a token that was revoked meanwhile](paused-node-honours-a-revoked-token.md)
- [The registry stops if a suspended member returns while another is down](suspended-member-returns-as-another-dies.md)
- [A second recovery calls a sound copy damaged](second-recovery-calls-a-sound-copy-damaged.md)
- [A caller that cannot reach a stream's leader is not served by the other members](caller-cut-off-from-the-leader-alone.md)
- [A start that was killed before it heard of its boot made the next one count as a reboot](killed-start-counts-as-a-reboot.md)
- [Two builds with different messages both called their protocol version 6](messages-changed-under-one-version.md)
- [`streamlift append` exited with 0 and stored nothing, if an event began with "-h"](event-taken-for-a-plea-for-help.md)
- [A node that lacked a token when the registry failed never got it from its peers](node-lacks-a-token-that-its-peers-have.md)
- [A wave that had ended took streams that only later came to its node](ended-wave-takes-later-arrivals.md)
- [A recovery read the copies while the members were still acknowledging events](recovery-reads-before-the-members-stop.md)
- [A node that was cut off from the registry alone honoured a revoked token for seconds](revocation-is-slow-beside-a-cut.md)
- [After one slow election, a silent registry member was suspended only after 40 s](one-slow-election-puts-off-every-suspension.md)
- [A retirement without force gave up a left copy that was the only readable one](retirement-gives-up-a-left-copy.md)
- [Reads or a wave took an almost full node to 0 bytes free, for good](rewritten-states-fill-the-disk.md)
- [A node with too many runs and no room to merge them could not free deleted history](too-many-runs-block-deletions.md)
- [A machine that woke from a suspension stamped events early, and they expired young](woken-machine-stamps-early.md)
- [Machines that woke together vouched for each other's time](woken-machines-vouch-for-each-other.md)
- [A peer that had had no agreement of the clocks passed any time](peer-with-no-agreement-passes-any-time.md)
- [A machine that woke from a suspension showed expired events again, or refused reads](woken-machine-shows-hidden-events.md)
- [A registry whose machine had been paused took every node's time back](paused-registry-takes-the-time-back.md)
- [After a step forward of all clocks, a failover refuses reads of streams with an age limit (open)](failover-after-a-step-refuses-reads.md)
- [A leader gave up its streams because its followers paused in turn](followers-pauses-depose-their-leader.md)
- [A node whose timer ran far too fast stored a retry twice](fast-timer-forgets-ids.md)
- [A change of retention ended "unknown" though its leader knew that it had made it](made-change-ends-unknown.md)
- [A machine that had been suspended ran an old HTTP deletion, and took later events](suspended-machine-runs-an-old-delete.md)
- [A machine that had been suspended paused a wave that had since been resumed](suspended-machine-makes-an-old-admin-change.md)
- [A machine that had been suspended let in a token that was revoked meanwhile](suspended-machine-honours-a-revoked-token.md)
- [Over HTTP, a deletion was made seconds after its token had been revoked](http-change-outlives-its-token.md)
- [A node was called safe to wipe while repair was about to bring it streams at factor 2](safe-though-repair-brings-factor-2.md)
- [One epoch was described with two lists of nodes](new-node-has-no-name.md)
- [A left copy was forgotten when its node became a sync node of that stream](sync-node-hides-a-left-copy.md)
- [A stream that took no appends after its recovery was not shown as waiting](held-stream-is-not-shown-waiting.md)
- [A recovered stream stayed held for as long as its leader was cut off from the registry](hold-outlasts-a-cut-from-the-registry.md)
- [A node that got no answers from the registry looked healthy](unanswered-node-looks-healthy.md)
- [Accepting the loss after a retirement by force reported success and changed nothing](late-acceptance-of-loss-does-nothing.md)
- [A wave said that it waited for repair, but not that repair had too few nodes](wave-waits-for-a-repair-that-cannot-run.md)
- [A node with a left copy could not be retired or replaced while a crashed peer waited for it](retirement-waits-for-a-report-that-cannot-come.md)
- [The streams of a node that starts late are not listed as waiting (open)](late-starter-is-not-listed.md)
- [An append with new data under a recent id was acknowledged and dropped](reused-id-is-dropped.md)
- [A dead node cannot be retired while a peer gets no answers from the registry](retirement-waits-for-an-unanswered-peer.md)
- [A tail whose only node falls silent ends after 20 s, and not 10](silent-owner-doubles-a-tails-wait.md)
- [A node rewrote the directory of an older version, and then refused it](refused-start-rewrites-an-old-directory.md)
- [A browser's tail closed for good, and one behind nginx was silent](tails-behind-browsers-and-proxies.md)
- [gRPC answers lacked positions that stock clients need](grpc-answers-lack-positions.md)
- [A waiting tail stayed away from a home that had just returned](tail-outruns-its-homes-return.md)
- [A copy that had been freed was counted for good](freed-copy-counted-for-good.md)
- [A command with `--dir` reached another cluster](command-reaches-another-cluster.md)
- [A wave's cap was known only to the nodes that had a share in it](cap-known-only-to-the-planner.md)
- [A slow flush passed for a lost entry](slow-flush-taken-for-loss.md)
- [A local cluster took a killed process for running, and did not start it](ended-process-runs-again.md)
- [Streams beside a node that took no connections served, and were listed as waiting](one-loops-cut-lists-all.md)
- [A silent member lifted a wave's cap](silent-member-lifts-the-cap.md)
- [A wave's rate counted streams that it had not moved](wave-rate-counts-unmoved-streams.md)
- [Repair copied a stream just before a wave moved it](zone-repair-before-a-wave.md)
- [Overloaded disks kept appends waiting for 20 s](overloaded-disks.md)
- [A node that its host stalled had a hot stream's appends refused](window-cut-for-stalls.md)
- [A returning node was handed all its tails at once](tails-handed-back-at-once.md)
- [A relay outran the direct path to a node that had restarted](relay-outruns-the-direct-path.md)
- [Adding a field to metadata lifted the stream's limits](adding-a-metadata-field-lifts-the-limits.md)
- [A backup built on generations that had been called unneeded](backup-builds-on-unneeded-generations.md)
- [A backup forgot a stream that it could not read](backup-forgets-an-unreadable-stream.md)
- [A backup or an export held a state that its stream never had](backup-of-a-changing-stream.md)
- [A backup on the machine with the slow clock expired young events](backup-on-the-slow-machine.md)
- [gRPC appends waited for another stream's dead node](batch-append-waits-for-a-dead-stream.md)
- [Callers stayed on a node that was cut off](callers-stay-on-a-cut-off-node.md)
- [A change of authority locked running clients out](change-of-authority-locks-clients-out.md)
- [A change that named the present epoch met a conflict with an older one](conflict-names-an-older-epoch.md)
- [A conflict of defaults turned down a valid change](conflict-of-defaults-rejects-a-valid-change.md)
- [A node in a crash loop was never repaired around](crash-loop-is-never-repaired.md)
- [A crash waited for a long-dead node that was not its witness](crash-waits-for-a-node-that-is-no-witness.md)
- [One fault in a file cost a whole backup](damage-stops-a-whole-restore.md)
- [A member that had diverged came to lead during the rolling upgrade](diverged-member-leads-during-the-upgrade.md)
- [Expired events returned or stayed after the upgrade, and reads were refused](doubts-after-the-upgrade.md)
- [One cut link kept a drain from ending](drain-never-ends-beside-a-cut-link.md)
- [Each restart delayed expiry by up to half a second](each-restart-delays-expiry.md)
- [Evicted gRPC reads kept their pages in memory](evicted-reads-keep-their-pages.md)
- [Evidence that a disk is old was not used](evidence-of-an-old-disk-is-unused.md)
- [An expired event showed again after a forced recovery](expired-event-returns-after-a-recovery.md)
- [An export from nodes of 70ac8b2b was slow](export-crawls-on-released-nodes.md)
- [An export replaced a symbolic link](export-replaces-a-link.md)
- [Firefox forgot where a tail from the end began](firefox-forgets-the-opening-id.md)
- [Damage at the first kept event was never mended](first-kept-chunk-is-never-mended.md)
- [The first release's tails were told "lost" for nothing](first-releases-tails-are-told-lost.md)
- [One full follower swamped its leaders](full-follower-swamps-its-leaders.md)
- [A full leader kept a stream that it was moving](full-leader-keeps-a-moving-stream.md)
- [A full witness froze a crashed node's streams](full-witness-never-lets-events-go.md)
- [The example gateway posted twice, or denied a stored post](gateway-posts-twice-or-denies-a-post.md)
- [A burst of heads got appends refused](heads-get-appends-refused.md)
- [An id that a set gave was called lost](id-beyond-the-end-is-called-lost.md)
- [An import marked binary data as JSON, and blamed a zone that was there](import-misreads-other-systems-lines.md)
- [A restore or an import skipped events at positions that were hidden](import-skips-hidden-positions.md)
- [Imported events outlived their age limit where times fall](imported-events-outlive-their-age.md)
- [A small append overtook a large one in a BatchAppend](large-batch-append-is-overtaken.md)
- [A late retry was called invalid](late-retry-is-called-invalid.md)
- [A long copy onto a slow disk started over for ever](long-copy-starts-over.md)
- [Tails with long names crashed a node within their bound](long-names-overfill-a-set.md)
- [A command exited with 0 though its output was lost](lost-output-exits-0.md)
- [The Node.js client saw every revision of metadata as 0](metadata-revision-is-always-0.md)
- [A subscription to metadata skipped revisions](metadata-subscription-skips-revisions.md)
- [A move kept a full member](move-keeps-a-full-member.md)
- [A node did not start on a disk without inodes](no-start-without-inodes.md)
- [One start on an old copy condemned the true disk](old-copy-condemns-the-true-disk.md)
- [Deletions and the first release's metadata streams disagreed](old-metadata-stream-and-deletions.md)
- [One append of a BatchAppend failed its neighbours](one-batch-append-fails-its-neighbours.md)
- [One fast machine expired young events](one-fast-machine-expires-early.md)
- [The admin of one prefix kept the operator from making any change](prefix-admin-passes-every-ticket.md)
- [A reader that kept up was evicted with stalled ones](prompt-reader-evicted-with-stalled-ones.md)
- [The Python client could not recognise two errors](python-client-misses-two-errors.md)
- [`streamlift read` exited 0 when a deletion had cut it short](read-cut-short-exits-0.md)
- [A read from a time gave earlier events, or left later ones out](read-from-a-time.md)
- [A read of a hot stream never ended](read-of-a-hot-stream-never-ends.md)
- [A token that may only read ran a registry member out of memory](read-token-crashes-the-registry.md)
- [A node was ready before it had caught up](ready-before-it-has-caught-up.md)
- [A rebalance emptied a node that was restarting](rebalance-empties-a-restarting-node.md)
- [A recovery beside nodes that were cut off forked a stream](recovery-beside-cut-off-nodes.md)
- [A recovery gave up more than it showed](recovery-gives-up-more-than-it-shows.md)
- [Registry members diverged after an upgrade](registry-members-diverge.md)
- [Removing the registry's leader deadlocked it](removed-leader-deadlocks.md)
- [Replication ran nodes out of memory](replication-ran-nodes-out-of-memory.md)
- [A restore or an import took another stream for its own](restore-changes-another-stream.md)
- [A restore expired young events](restore-expires-young-events.md)
- [A restored stream forgot that it was restored](restored-stream-forgets-its-past.md)
- [An expired certificate opened new connections](resumed-session-outlives-its-certificate.md)
- [A forced retirement froze streams that the operator had vouched for](retirement-freezes-vouched-streams.md)
- [A retirement without force froze a dead node's streams](retirement-gives-up-a-spare-witness.md)
- [A retry after a restore brought a deleted event back](retry-after-a-restore-revives-an-event.md)
- [A retry was stored beside its imported event](retry-beside-its-imported-event.md)
- [A rollout of limits ended early, stalled, or passed streams over](rollout-ends-early-or-never.md)
- [A rollout of limits expired the first release's metadata](rollout-expires-old-metadata.md)
- [A salvage claimed too much, and saved too little](salvage-exits-0-with-less.md)
- [A salvage trusted a copy from before a deletion, and asked for a disk that had been replaced](salvage-misjudges-directories.md)
- [Setting the same limits looped at a released leader](same-limits-loop-on-a-released-leader.md)
- [A node loaded a certificate that its peers could not use](server-loads-an-unusable-certificate.md)
- [Short streams escaped a wave's cap](short-streams-escape-the-cap.md)
- [A slow tail was sent events that had expired](slow-tail-is-sent-expired-events.md)
- [A failed mount beside `--replace-lost-disk` left streams lost](standing-order-to-replace-a-disk.md)
- [Streams were placed on a node that refused appends](streams-are-placed-on-a-full-node.md)
- [Readers of tails held each other up in five ways](tail-readers-hold-each-other-up.md)
- [Test classes shared their cores and their ports](test-classes-share-cores-and-ports.md)
- [Transfers bounded requests, and not bytes](transfers-count-requests.md)
- [Two old members of the registry proved each other](two-old-members-prove-each-other.md)
- [Removing the default of `café/` answered 200 and left it](unescaped-query-names-another-prefix.md)
- [A verified backup could not be restored](verified-backup-cannot-be-restored.md)
- [A vouch covered a later start](vouch-covers-a-later-start.md)
- [Waits that remain beside dead witnesses, a stopped registry or a cut link (open)](waits-that-remain.md)
- [The HTTP description lacked a wave's state](wave-state-missing-from-openapi.md)
- [An admin command blamed a node that had answered every time](last-attempt-hides-the-reason.md)
- [Three fixes refused more than they needed to](fixes-that-refuse-too-much.md)
- [A node's budgets together exceeded its heap](budgets-together-exceed-the-heap.md)
- [Bulk gRPC appends were dropped in a short outage](bulk-grpc-appends-were-shed.md)
- [A restarted node was never ready beside a dead peer](caught-up-node-is-never-ready.md)
- [A stored append exited with 1 on a full disk](class-archive-overrides-the-exit-code.md)
- [A conditional set of metadata put an old limit back](conditional-set-puts-an-old-limit-back.md)
- [A backup that a count overtook saved too few events](count-overtakes-a-backup.md)
- [A node in a crash loop could not be drained](crash-loop-cannot-be-drained.md)
- [A node with a crowd of clients stored nothing at all](crowd-is-never-read-in-time.md)
- [A stream that was deleted for good counted as lost](deleted-stream-counts-as-lost.md)
- [A start on a directory from before `cluster finalize` inherited a vouch](early-directory-inherits-a-vouch.md)
- [A cluster was finalized while a node ran the older release](finalize-passes-a-node-that-went-back.md)
- [A full member that lagged kept a new leader from serving reads](full-member-holds-reads.md)
- [Gaps in the checks before a forced recovery](gaps-in-the-checks-of-a-recovery.md)
- [The example gateway hid a restore from its watchers](gateway-hides-a-restore.md)
- [The example gateway kept returning to a silent node](gateway-returns-to-a-silent-node.md)
- [A restarted owner waited for witnesses that reached only the registry](hand-back-waits-for-a-link.md)
- [Incoming history was bounded by its compressed size](history-expands-in-the-queue.md)
- [Interrupted transfers of a snapshot stayed on a member's disk](interrupted-snapshots-stay-on-disk.md)
- [A tail's large batch could wait for ever](large-batch-waits-for-ever.md)
- [A new stream was placed on a node that waited for its witnesses](new-stream-on-an-unverified-node.md)
- [Nodes did not hear of a confirmed reset](nodes-miss-a-confirmed-reset.md)
- [An old copy of the founding member led alone, and stopped the true members](old-founder-leads-alone.md)
- [In a large outage, one dead stream ended all of a gRPC client's subscriptions](one-dead-stream-ends-all-subscriptions.md)
- [What overload still does (open)](overload-that-remains.md)
- [A restore gave cuts only to the streams that it created](restore-cuts-only-what-it-creates.md)
- [A restore misjudged ages after a salvage, and after one fast stamp](restore-misjudges-ages.md)
- [A slow clock kept a secured node down](slow-clock-keeps-a-secured-node-down.md)
- [Disks that were all slow stopped every stream](slow-disks-stop-every-stream.md)
- [Slow readers silenced a fast one that reconnected](slow-readers-silence-one-that-reconnects.md)
- [A node whose link dropped large packets kept leading](small-pings-pass-a-narrow-link.md)
- [A new tail from a time was told "lost" after a restore](tail-from-a-time-is-told-lost.md)
- [A test cut a node off before it had heard of the token](test-cuts-before-a-token-has-spread.md)
- [Three limits of the core that stay](three-limits-that-stay.md)
- [The test of a rolling upgrade outlasted the guard against hangs](upgrade-test-outlasts-its-guard.md)
- [The receipt for a set of metadata went while the set could still be retried](young-receipt-is-pushed-out.md)
- [After any node's loss, appends to sound nodes waited until their deadlines](another-nodes-loss-excuses-any-queue.md)
- [A node whose disk had a backlog froze the replicated streams that it led](backlogged-node-keeps-its-streams.md)
- [A BatchAppend waited anew for each stream of a dead node](batch-append-waits-for-each-dead-stream.md)
- [An import refused a blank line after a byte-order mark](blank-line-after-a-byte-order-mark.md)
- [A loop moved the same rows for ever](compaction-of-rows-never-ends.md)
- [A copy that booted beside its original made both disks old](copy-boots-beside-its-original.md)
- [The core's bounds together exceeded its third of the heap](core-exceeds-its-third.md)
- [One cut link kept a stream from moving, or a member behind, for ever](cut-link-holds-a-move-or-a-member.md)
- [A node that was cut off closed connections that it could serve](cut-off-node-closes-served-connections.md)
- [A node sent a difference of views that did not apply](difference-of-views-does-not-apply.md)
- [A dry run overstated the bytes of a few streams](dry-run-overstates-bytes.md)
- [An evicted gRPC read looked like an empty stream](evicted-read-looks-empty.md)
- [Damage among expired events hid the sound ones](expired-damage-blocks-reads.md)
- [A far client could append and never read](far-client-never-reads.md)
- [A fast tail that was far behind waited for slow readers](far-tail-waits-behind-slow-readers.md)
- [An overloaded small disk kept appends waiting instead of having them refused](first-seconds-of-an-overload.md)
- [A full member was replaced only after the grace period](full-member-waits-for-the-grace-period.md)
- [The gateway never told a watcher that its channel was deleted](gateway-hides-a-deletion.md)
- [A cluster was healthy beside a cut between two followers](healthy-beside-an-idle-cut.md)
- [Damage that nobody could mend hid all other damage](lasting-damage-hides-other-damage.md)
- [A copy from after the last heartbeat passed for the last disk](late-copy-passes-for-the-last-disk.md)
- [One late event made all earlier ones lose a downtime](late-event-makes-earlier-ones-younger.md)
- [Limits of clients and of security that stay](limits-of-clients-and-security.md)
- [A revision of metadata could overflow](metadata-revision-overflows.md)
- [A node behind a NAT could not serve HTTP](node-dials-its-own-outer-address.md)
- [Two defences against overload outlasted their cause](overload-fixes-outlast-their-cause.md)
- [A peer that returned after a false vouch stopped the leader, and nobody was told why](peer-returns-after-a-false-vouch.md)
- [The ports could together pin twice their part of the heap](ports-pin-twice-their-part.md)
- [Health checks counted as server errors](probes-count-as-server-errors.md)
- [gRPC reads beside full sets end idle tails](reads-evict-the-nodes-own-client.md)
- [Recoveries put streams on a node that had been drained](recovery-onto-a-drained-node.md)
- [A recovery took a node for stopped because its address had moved](recovery-trusts-an-address-that-has-moved.md)
- [A relayed node passed for one of the previous release](relayed-node-passes-for-an-old-one.md)
- [Relays were sought among nodes that were out of reach](relays-are-tried-in-the-order-of-ids.md)
- [A removal beside a suspended member left one voter](removal-leaves-one-voter.md)
- [A reverted machine went unnoticed once it had waited, or its peers had restarted](reverted-machine-outwaits-its-peers.md)
- [A hot stream that had become a row stayed on a jittery node](row-stays-on-a-jittery-node.md)
- [A salvage did not miss the newest nodes](salvage-misses-the-newest-nodes.md)
- [A salvage that was restored a second time gave no cuts](salvage-restored-twice.md)
- [A long search for a time started over at every retry](search-starts-over-at-every-retry.md)
- [A later generation got no cut once a reset had been confirmed](second-restore-gives-no-cut.md)
- [A slow clock let an expired event show after the upgrade](slow-clock-shortens-the-upgrades-doubt.md)
- [A cluster of slow machines was never healthy, and a restarted node never ready](slow-cluster-is-never-ready.md)
- [Flushes of three seconds stopped every replicated stream, and shorter ones failed a few appends](slower-flushes-stop-every-stream.md)
- [A machine that had been suspended stored an append beside its retry](suspended-machine-stores-an-old-append.md)
- [A tiny cap meant no cap](tiny-cap-means-no-cap.md)
- [Before `cluster finalize`, a restarted node was never ready beside a dead leader](unready-until-finalized.md)
- [A recovery that changed nothing told tails "lost"](whole-recovery-tells-tails-lost.md)
- [A witness trusted a file whose flush had failed](witness-trusts-a-half-saved-file.md)
- [A stream that was being written did not move over long links](written-stream-does-not-move-over-long-links.md)
- [A zone that lost the registry was relayed late](zone-reaches-the-registry-late.md)
- [One slow member made every attempt at a move hold appends, in vain](slow-member-stalls-a-move.md)
- [A few calls that waited for a slow node were refused](a-few-waiting-calls-are-refused.md)
- [A node whose links had all become long kept its streams](far-node-keeps-leading.md)
- [A first set of metadata lifted a limit that its caller had not seen](first-set-of-metadata-lifts-a-limit.md)
- [An idle client whose nodes had all moved tried every old address](idle-client-tries-every-old-address.md)
- [The Java client's conditional set of metadata met a conflict for ever](java-set-of-metadata-conflicts-for-ever.md)
- [One late first pong delayed a client's next failover](late-first-pong-delays-a-failover.md)
- [A restart or a second vouch let a peer join the history of a false vouch](later-start-hides-a-false-vouch.md)
- [A live tail fell silent behind slow readers of history](live-tail-starves-behind-readers-of-history.md)
- [Three gaps in the evidence against old disks](three-gaps-in-the-evidence-of-old-disks.md)
- [A truncation that ended "unknown" took effect only when its leader returned](truncation-waits-for-its-dead-leader.md)
- [A written stream did not move beside two slow members](two-slow-members-stop-a-move.md)
- [A large append of the Java client never crossed a narrow link](append-never-crosses-a-narrow-link.md)
- [Calls stayed on one far node](calls-stay-on-one-far-node.md)
- [A restore on top of another kept the first one's cut](later-restore-keeps-the-first-cut.md)
- [A member was ready before it could vote](member-is-ready-before-it-can-vote.md)
- [A node that paused again and again passed for a far one](pausing-node-passes-for-a-far-one.md)
- [A recovery waited for an event that grew no older](recovery-waits-for-an-event-that-does-not-age.md)
- [A retry after a second restore brought a gone event back](retry-after-a-second-restore.md)
- [A restored stream that its backup could not read took no appends for four minutes](unread-stream-holds-new-appends.md)
- [A true vouch joined the two histories of a false one](true-vouch-joins-a-fork.md)
- [A log that nobody read stopped the registry](stalled-log-stops-the-registry.md)
- [An exit code denied a change that had been made](exit-code-denies-a-change.md)
- [An overtaken answer hid a reverted machine](overtaken-answer-hides-a-revert.md)
- [The Java client's first set of metadata lifted a limit](first-java-set-lifts-a-limit.md)
- [An address was taken for a directory](address-taken-for-a-directory.md)
- [An export lost the measured ages](export-loses-measured-ages.md)
- [Half of a restored copy outranked a longer one](half-a-restored-copy-outranks-a-longer-one.md)
- [An unfinished restore took appends, and a tail passed over them](unfinished-restore-takes-appends.md)
- [A cut-off node could turn one client away three times in a row](gossip-turns-one-client-away.md)
- [Tails resumed seconds after their streams did](tails-resume-late-after-an-outage.md)
- [Unread gRPC calls filled the heap](unread-calls-fill-the-heap.md)
- [Four wrong assumptions about the JDK and Linux](salvage-export-and-the-file-system.md)
- [Replaced nodes piled their streams on one new node](replaced-nodes-pile-on-one.md)
- [A promotion raced the abort of a move to a slow disk](promotion-races-the-abort.md)
- [A slow leader that no member relieved](slow-leader-that-nobody-relieves.md)
- [Sending the view to 5,000 nodes kept them down](views-for-5000-nodes.md)
- [Moves that could not advance filled a node's places](stuck-moves-fill-their-places.md)
- [A wipe forgot a copy that came while it waited](copy-between-the-surveys-of-a-wipe.md)
- [Two nodes stayed apart on a sound network](link-that-never-opened.md)
- [An entry of the audit trail was lost if its node stopped first](audit-entry-dies-with-its-node.md)
- [A retry after a restore revived an event that had overtaken the backup](backup-forgets-overtaken-ids.md)
- [A backup succeeded at a path where no command found it](backup-where-no-listing-shows-it.md)
- [A cancelled wave left streams at two replicas, or kept repair from them](cancelled-wave-takes-the-owed-factor.md)
- [The chat guide's move to the same channel deleted the message](chat-guides-move-deletes.md)
- [The console called a nearly full disk well](console-calls-a-nearly-full-disk-well.md)
- [A copy of long-deleted events made the wiped time false](copy-of-long-deleted-events.md)
- [A dead node's streams held up the whole feed](dead-streams-hold-up-the-feed.md)
- [Deleted events stayed in a chunk that also held a kept one](deleted-events-stay-in-their-chunk.md)
- [A diverged stream took no erasures](diverged-stream-took-no-erasures.md)
- [An erased event kept a hash of its data](erased-event-keeps-a-hash.md)
- [New content under an erased event's id was acknowledged and dropped](erased-id-swallows-new-content.md)
- [Answered erasures and deletions were missing from the audit trail](erasures-missing-from-the-audit-trail.md)
- [An expired token worked on a node whose clock was slow](expired-token-works-under-a-slow-clock.md)
- [A false vouch took notices from the feed, and a group never got their events](false-vouch-takes-the-feeds-notices.md)
- [One wrong clock at a backup or a restore brought expired events back](fast-clock-at-a-backup-revives-events.md)
- [The audit trail did not say who had finalized an upgrade](finalize-is-audited-without-its-caller.md)
- [`cluster finalize` succeeded although no server had been upgraded](finalize-succeeded-with-no-server-upgraded.md)
- [A tail's first checkpoint was a bare position](first-checkpoint-of-a-tail-is-bare.md)
- [The first leader of a registry never caught up](first-registry-leader-never-catches-up.md)
- [A forged checkpoint made a node send another tenant's events](forged-checkpoint-reads-other-tenants.md)
- [Forwarding a batch erased another stream's events](forwarded-block-erases.md)
- [A frozen bucket held a command for seven minutes](frozen-bucket-holds-a-command.md)
- [A full disk emptied a member's vote, its identity and a node's list of members](full-disk-empties-small-files.md)
- [A full standby took no deletions](full-standby-took-no-deletions.md)
- [A group silently began again at the end, or shared its events with a deleted one](group-begins-again-at-the-end.md)
- [A group silently missed events after a promotion](group-misses-events-after-a-promotion.md)
- [A group's token could end a node through the metrics](group-token-kills-nodes-through-the-metrics.md)
- [The status did not count a half-restored stream](half-restored-stream-is-not-counted.md)
- [A backup and an export took a half-restored stream for a whole one](half-restored-stream-passes-for-whole.md)
- [A held-up event expired late if its sender was never heard again](held-up-event-outlives-its-sender.md)
- [An import erased the wrong event](import-erases-an-event-it-was-not-given.md)
- [An import expired the young events before it](import-expired-the-events-before-it.md)
- [An imported erasure left no entry in the audit trail](imported-erasure-is-not-audited.md)
- [A tenant's wave left a prefix that broke every later backup](impossible-prefix-breaks-backups.md)
- [The feed's and the mirror's streams kept the factor that they were born with](internal-streams-never-grow.md)
- [A restore mixed the parts of different runs](killed-run-hides-parts-out-of-step.md)
- [A dead group's lag fell to zero](lag-of-a-dead-group-falls-to-zero.md)
- [A node that had missed an erasure said that it was wiped](lagging-node-says-it-is-wiped.md)
- [Tails that were catching up starved their token's requests](limited-tails-starve-their-tokens-requests.md)
- [A worker whose token had a limit of bytes never caught up](limited-worker-never-catches-up.md)
- [A lost stream kept one of its members "catching up"](lost-stream-keeps-a-node-unready.md)
- [A tail that was lost as it opened told an EventSource nothing](lost-tail-tells-an-event-source-nothing.md)
- [A registry member did not say that its disk was full](member-does-not-say-that-its-disk-is-full.md)
- [A mend put erased content back on a wiped node](mend-brings-erased-content-back.md)
- [Metadata that was given as bytes came back as JSON](metadata-bytes-come-back-as-json.md)
- [The metrics named other tenants' groups](metrics-name-other-tenants-groups.md)
- [A standby's new streams kept a low factor after it had grown](mirror-kept-a-low-factor.md)
- [The mirror's lag left out news that had not reached the feed](mirror-lag-left-out-uncollected-news.md)
- [The mirror recorded expired events as deleted](mirror-recorded-expired-events-as-deleted.md)
- [A first copy stalled beside a dead node, or ran out of memory](mirror-stalled-or-ran-out-of-memory.md)
- [`mirror status` did not see what the standby had lost](mirror-status-missed-the-standbys-losses.md)
- [The mirror stopped saving tokens, and nothing but its log said so](mirror-stopped-saving-tokens.md)
- [The mirror took a half-restored stream for a whole one](mirror-took-a-half-restored-stream-for-whole.md)
- [A mirror waited for ever for a cluster that had been replaced](mirror-waited-for-a-replaced-cluster.md)
- [Mirrored events got wrong ages](mirrored-events-got-wrong-ages.md)
- [A new group from the start was told that it had fallen behind](new-group-from-the-start-falls-behind.md)
- [A new registry leader overwrote its own committed entries](new-registry-leader-cuts-its-own-log.md)
- [One bad gRPC append failed the others of its call](one-bad-grpc-append-fails-the-others.md)
- [One erasure by the TypeScript client was recorded many times](one-erase-call-is-recorded-many-times.md)
- [One unavailable partition stopped all of the feed](one-unavailable-partition-stops-all.md)
- [A run that overlapped a full one kept erased content from the prune](overlapping-run-undoes-a-full-backup.md)
- [A paused rebalance kept repair from spreading zones](paused-rebalance-blocks-zones.md)
- [A paused TypeScript worker kept its partitions for a minute](paused-worker-keeps-its-partitions.md)
- [A promoted stream refused new appends for minutes](promoted-stream-refused-new-appends.md)
- [A node was called proven while an exclusion made its replica wait](proven-while-an-exclusion-makes-it-wait.md)
- [A proxy's page passed for the bucket's answer](proxys-page-passes-for-the-bucket.md)
- [A question exited as if it had changed something](question-exits-as-if-it-had-changed-something.md)
- [Reads, scans and heads guessed where a stream ends](reads-guess-where-a-stream-ends.md)
- [A rebuild or a salvage forgot the factor that a recovered stream was owed](rebuild-forgets-the-owed-factor.md)
- [A rebuild called a directory whole that lacked a file](rebuild-passes-a-directory-without-a-table.md)
- [A rebuild would have replayed differently in the next release](rebuild-replays-by-its-build.md)
- [After a recovery of the standby's mark, subscribers missed events](recovered-mark-skipped-the-promotions-warning.md)
- [A recovery after a rebuild undid deletions, and applied a lifted limit](recovery-after-a-rebuild-undoes-deletions.md)
- [A recovery ended a standby's mirroring, or opened a half-restored stream](recovery-drops-a-streams-mode.md)
- [A recovery filled a hole from an excluded copy](recovery-mixes-two-histories.md)
- [A registry member hung for 30 s as it stopped](registry-member-hangs-as-it-stops.md)
- [The registry's election timeouts stayed long for five minutes after an outage](registry-timeouts-stay-long.md)
- [An operator's certificate could forge the audit trail through a relay](relayed-operator-forges-the-audit-trail.md)
- [Some restores left no entry in the audit trail](renamed-restore-is-not-audited.md)
- [A request of over twice a token's limit of bytes never passed](request-waits-behind-its-own-debt.md)
- [A refused restore left its tokens and defaults on a standby](restore-changes-a-standbys-settings.md)
- [A restore overwrote a default factor of 1 that the operator had set](restore-overwrites-a-chosen-default.md)
- [A revoked token worked again after a rebuild or a salvage](revoked-token-works-after-a-rebuild.md)
- [A rollout of limits reached the feed's and the mirror's own streams](rollout-reaches-internal-streams.md)
- [A salvage in the middle of a wave showed expired events](salvage-in-mid-wave-shows-expired-events.md)
- [A salvage on a machine with a slow clock expired young events](salvage-on-a-slow-clock-expires-events.md)
- [A slow clock made a dead mirror look well](slow-clock-revived-a-dead-mirror.md)
- [One slow item held up a TypeScript worker's other streams](slow-item-holds-up-other-streams.md)
- [Three kinds of restore kept no appends out](some-restores-keep-no-appends-out.md)
- [A recovery at the source deleted the standby's only copy](source-recovery-deleted-the-standbys-copy.md)
- [A standby deleted events by limits that the source had lifted](standby-deleted-by-lifted-limits.md)
- [A standby's nodes never stored streams that were deleted for good](standby-nodes-lacked-deleted-records.md)
- [A standby showed empty streams, and events that nobody had appended](standby-showed-empty-streams-and-stand-ins.md)
- [One stray stream forbade the feed for ever](stray-stream-forbids-the-feed.md)
- [A registry leader that committed nothing was never replaced, and its members looked healthy](stuck-registry-leader-stays.md)
- [A tail that was ahead of a lagging standby was told "lost"](tail-ahead-of-a-standby-was-lost.md)
- [A tail created a stream that was yet to be restored, and was told "lost"](tail-creates-a-stream-during-its-restore.md)
- [Tails that were told "lost" filled the leader's heap](tails-told-lost-fill-the-heap.md)
- [A tenant could forbid the operator's drain and rebalance](tenant-forbids-a-drain.md)
- [A slow disk stopped a node from freeing space or wiping](trimming-stops-on-a-slow-disk.md)
- [The TypeScript client dropped parts of an event](typescript-client-drops-parts-of-data.md)
- [After a true vouch, a stream came back without acknowledged events](vouched-stream-reopens-shorter.md)
- [A wipe mended damage one chunk at a time](wipe-mends-one-chunk-at-a-time.md)
- [The wiped time was false after a suspension, or a start on a slow clock](wiped-time-goes-by-one-clock.md)
- [A worker handled items of partitions that it had lost](worker-handles-partitions-that-it-has-lost.md)
- [A Java worker on a narrow link never caught up](worker-on-a-narrow-link-never-catches-up.md)
- [A worker's token was refused after a restore or a promotion](worker-token-is-refused-in-a-later-feed.md)
- [A checkpoint of exactly the largest size halted a node](checkpoint-at-the-size-limit-halts-a-node.md)
- [A tail from a deleted start was told "lost" after it had resumed](deleted-start-outlives-its-epoch.md)
- [`cluster wiped` did not name an unfinished saved copy](saved-copy-draft-is-not-named.md)
- [A TypeScript handler that blocked the thread was repeated for ever](blocking-handler-is-repeated-for-ever.md)
- [A lone member rewrote files of the first release](lone-member-rewrites-the-first-releases-files.md)
- [A move that had stalled its stream was tried again at once](aborted-move-is-tried-again-at-once.md)
- [Appends stayed at a starved leader after it had been relieved](appends-stranded-at-a-relieved-leader.md)
- [Busy tails waited behind idle ones](busy-tails-wait-behind-idle-ones.md)
- [A client blamed a node for its own stall](client-blames-a-node-for-its-own-stall.md)
- [Expiry was announced as a truncation](expiry-is-announced-as-a-truncation.md)
- [`wave status` gave false estimates](false-time-left.md)
- [A hot stream stood still when it changed its leader](hot-stream-stands-still-at-a-handover.md)
- [A lagging target was sent an event that had been erased](kept-piece-held-an-erased-event.md)
- [A group that lagged was not told after a promotion that it had missed events](lagging-group-is-not-told-after-a-promotion.md)
- [A wave's last streams crawled on an idle cluster (open)](last-streams-of-a-wave-crawl.md)
- [A starved cluster kept itself busy after a failure](lateness-made-more-work.md)
- [A new reader was evicted behind stalled connections](new-reader-evicted-behind-stalled-connections.md)
- [A new request broke the connection to a server of the older release](new-request-breaks-an-older-servers-connection.md)
- [Opening tails got appends refused](opening-tails-get-appends-refused.md)
- [A prune deleted the last copy of events that a recovery gave up](prune-deletes-events-that-a-recovery-gave-up.md)
- [The registry's election timeouts stayed long for five minutes](registry-timeouts-outlast-an-outage.md)
- [Two reports of a run on many machines misled](reports-of-a-run-mislead.md)
- [A member that returned cut the registry's rate to a quarter](returning-member-slows-the-registry.md)
- [A slow item held up its whole partition during a handover](slow-item-holds-up-a-handover.md)
- [Stalled TypeScript tails starved the others](stalled-typescript-tails-starve-the-others.md)
- [A throw in a worker of the feed would have ended its node](throw-in-a-worker-ends-its-node.md)
- [One dead stream or large upload failed a TypeScript client's other calls](typescript-calls-share-one-queue.md)
- [The TypeScript client stayed at a bad node](typescript-client-stays-at-a-bad-node.md)
- [A node went on copying for a wave while it had appends refused](wave-copies-while-appends-are-refused.md)
- [A starved owner cut its window far below what it could serve](window-cut-on-a-starved-host.md)
- [A wave on 1,000 nodes stood still twice, for half a minute or more](work-is-found-for-nodes-that-have-left.md)
- [A written stream never moved beside one slow disk](written-stream-never-moves-beside-a-slow-disk.md)
- [An heir that was passed over refused its own streams for a minute](passed-over-heir-keeps-its-ids.md)
- [An append was not stored during a wave on disks that take nearly two seconds (open)](appends-fail-beside-flushes-of-two-seconds.md)
- [A batch of audit notes was recorded twice](audit-batch-is-recorded-twice.md)
- [A TypeScript handler that blocked for a second or two was repeated for ever](blocking-handler-loses-its-acknowledgements.md)
- [A broken-off episode of the promise check spoiled later verdicts](broken-off-episode-spoils-later-verdicts.md)
- [A gRPC read that broke off looked like an empty or a shorter stream](broken-read-looks-empty.md)
- [Busy tails starved the quiet ones of their connection or token](busy-tails-starve-quiet-ones.md)
- [Repair sent copies to a disk that other files had filled](copies-go-to-a-disk-that-others-fill.md)
- [A node was sent erased content after its wipe](erased-content-comes-after-a-wipe.md)
- [An expired event showed after a rebuild and a forced recovery (open)](expired-event-shows-after-a-rebuild-and-a-recovery.md)
- [The simulator's check of a failover overloaded machines that stay slow](failover-check-ignored-slow-machines.md)
- [A node's first HTTP and gRPC requests took seconds on busy cores](first-http-and-grpc-requests-take-seconds.md)
- [A revoked token worked again after a rebuild, once its room had been needed](forgotten-revocation-returns-after-a-rebuild.md)
- [A full standby took no truncation that lay beyond its end](full-standby-takes-no-truncation-beyond-its-end.md)
- [A group that was ahead of the standby was told nothing](group-ahead-of-the-standby-is-told-nothing.md)
- [An heir took the room that its own streams needed for their ids](heir-takes-the-room-of-its-own-streams.md)
- [A kill lost the taking back of a wipe's time](kill-loses-the-taking-back-of-a-wipe.md)
- [A member that was far behind deposed its leader ten times a second](lagging-member-deposes-its-leader.md)
- [A mirror that was held up applied an age limit that had been lifted](late-age-limit-on-a-standby.md)
- [Long reads after short ones passed a token's limit of bytes](long-reads-after-short-ones-pass-a-limit.md)
- [A leader that lost packets kept its stream while its peers were often late](lossy-leader-beside-late-peers.md)
- [A node halted when it met a peer while it went through the others](meeting-a-relay-halts-a-node.md)
- [The Node.js client drops its other calls when a cut-off node ends one](node-js-client-drops-its-other-calls.md)
- [An export by the command line of 0.4.0 stopped a rebuild](older-export-stops-the-rebuild.md)
- [One deletion ended two groups of the feed](one-deletion-ends-two-groups.md)
- [A TypeScript program exited while its tail was waiting](patient-tail-lets-its-process-exit.md)
- [A Java tail that waited for its turn ended when its stream moved](paused-tail-ends-at-a-failover.md)
- [A planned switch drops a recovery that a group is owed](planned-switch-drops-an-owed-recovery.md)
- [A power cut took a directory that had just been moved](power-cut-after-a-start-on-a-moved-directory.md)
- [The promise check excused too much](promise-check-excused-too-much.md)
- [The manual's order of a promotion hid an erasure from subscribers](promotion-steps-hide-a-repeated-erasure.md)
- [A recovery on a standby let the mirror delete the only copy of events](recovery-on-a-standby-forgets-a-loss.md)
- [A quiet tail that had lost its node waited behind new ones](resumed-tails-wait-for-new-ones.md)
- [A salvage filled a hole with erased content](salvage-fills-a-hole-with-erased-content.md)
- [A second promotion forgot a group that had not run since the first (open)](second-promotion-forgets-a-group.md)
- [A client waited longer for a paused leader if the slots were short](short-slots-delay-a-failover.md)
- [A standby counted an outage of its source towards its events' ages](standby-expires-through-an-outage-of-its-source.md)
- [A standby kept truncated events that its source had lost before](standby-ignores-a-truncation-of-lost-events.md)
- [A tenant could fill the tables of restored prefixes and of backups](tenant-fills-the-tables-of-prefixes.md)
- [The client of 0.3.0 could not finish revoking a later token](third-release-cannot-finish-a-revocation.md)
- [A TypeScript worker starved its client's other calls](worker-starves-its-clients-calls.md)
