/* The rules, each beside the ways to weaken it. ../runs shows that every one of these breaks a promise. */
mtype = {
  NOTHING,
  ENTRY_WITHOUT_POSITION, ADOPTS_FROM_EMPTY, SOURCE_CHECKS_PROMISE_ONLY, IGNORES_SYNC_LOGS,
  HIDES_UNCOMMITTED, VOTES_LACK_EXPIRY, COMPARES_NO_EXPIRY, EXPIRY_UNATTESTED,
  ASKS_BEFORE_PROMISING, COMMITS_INHERITED, READS_PAST_COMMIT, READS_BEFORE_TAIL,
  SYNC_NODE_KEEPS_COPY, ABORTS_UNASKED, RESUMES_OLD_PLAN, PLAN_UNWITNESSED,
  NO_JOINT, PROMOTES_EARLY, JOINT_SKIPS_OLD, JOINT_SKIPS_NEW, JOINT_READS_LOCALLY, NO_TOMBSTONE,
  PROMOTES_UNPROVEN_OWNER, PROMOTES_ON_MARK_ALONE, FORGETS_WHAT_IS_OWED, HEIR_RESUMES_OLD_PLAN, NO_BOOT_CHECK, NEXT_UNWITNESSED, OLD_UNWITNESSED,
  VOTES_IGNORE_NEEDS, ACKS_IGNORE_NEEDS, READS_IGNORE_NEEDS,
  PROOF_BY_MAJORITY, PROOF_TO_COMMIT_POINT, NEEDS_ONE_DEEP, AGREES_WITH_UNSURE_PEER,
  COMPARES_POINTS_ONLY, COMPARES_PROMISES_ONLY, JOINT_COMPARES_EQUAL, REPORTS_FLUSHED_ONLY,
  DOUBT_IN_MEMORY, CLEAN_STOP_ENDS_COMPARISON, MACHINE_ENDS_COMPARISON, WHOLE_THOUGH_AWAITED, OWNER_UNATTESTED, HEIR_UNATTESTED, JOINT_UNATTESTED,
  VOUCH_OUTLIVES_BOOT, VOUCHES_FOR_OLD_DISK, VOUCH_PROVES_IN_PLACE, VOUCH_ENDS_COMPARISON, EXCLUDES_UNVOUCHED, MAJORITY_OPENS_THE_EPOCH,
  SURVEY_LEAVES_EPOCH_OPEN, SURVEY_ONLY_CLOSES, SURVEY_UNWITNESSED, EVERY_LEFT_COPY_IS_FREED, POSITION_DECIDES,
  SHUNS_UNWITNESSED, SHUNS_UNCOMPARED, SHUNS_AND_LISTENS, JOINS_SHUNNED_NEXT, RETIRES_UNWITNESSED,
  ANY_JOINT_UNOPPOSED, FIRST_TERM_OF_ANY_LEADER, FIRST_TERM_NOT_LOWEST, FIRST_TERM_AFTER_RESTART, FIRST_TERM_OF_ANY_EPOCH,
  DOUBT_ON_PROPOSER, SUCCESSOR_REOPENS, DELETES_BEFORE_MARK, DELETION_UNWITNESSED, DELETION_OUTLIVES_BOOT,
  REBUILD_ASKS_ONE_DISK, REBUILD_TAKES_THE_EXPORT, REBUILD_DROPS_THE_PLAN, REBUILD_IGNORES_PROMOTION,
  ROW_IGNORES_PROMISE, ROW_IGNORES_POSITION, ROW_IGNORES_NEEDS
};
#define broken(rule) (BREAK == rule)

/* Doubt. `needsAmong` is what a replica's answers carry while its record lists `listed`. */
#define inDoubt(n) (disk[n].waitsFor | boot[n].toCompare)
#define needsAmong(n, listed) \
  ((disk[n].waitsFor | (boot[n].toCompare & (listed) -> (listed) & ~boot[n].excused : 0)) & (listed) & ~bit(n) & ~retired)
#define needsOf(n) needsAmong(n, nodes(disk[n].epoch))

/* Leaves in `counted` the nodes of `set` that have in it all of `among` whom they need, and whom those need in turn. */
inline countAmong(among) {
  counted = set;
  do
  :: doubtful = 0;
     for (m : 0 .. N - 1) {
       doubtful = doubtful | (has(counted, m) && !covers((broken(NEEDS_ONE_DEEP) -> set : counted), needed[m] & (among) & ~retired)) << m
     };
     counted = counted & ~doubtful;
     if :: !doubtful -> break :: else fi
  od;
  skip
}

/* Whether `set` carries `members`: a majority of them are in it, and count. */
inline carriesQuorum(ignoringNeeds) {
  countAmong(members);
  carried = majority((ignoringNeeds -> set : counted), members)
}

/* Whether `set` carries ballot b: its quorum, and under a joint ballot `next` as well. */
inline carries(b, trusting, skippingOld, skippingNew) {
  members = quorum[epochOf(b)]; carriesQuorum(trusting);
  if :: isJoint(b) && skippingOld -> carried = true :: else fi;
  if :: carried && isJoint(b) && isMoving(epochOf(b)) && !skippingNew -> members = next(epochOf(b)); carriesQuorum(trusting) :: else fi
}

/* A report to the registry made after the backup would retire the restored disk, which is as good as a pause.
 * So the model takes only the runs in which no such report gets through. */
#define heartbeatsCommit(n) ((n != OLD || backup != TAKEN) && (n != SECOND || secondBackup != TAKEN))

/* Witnesses. A node that is the whole quorum, or is to be, acknowledges an event only once they know of it. They are heard
 * when it boots as the whole quorum, and an old disk that they expose is as good as a pause. */
#define standsAlone(n, b) \
  ((quorum[epochOf(b)] == bit(n) && !broken(OWNER_UNATTESTED) && !(isJoint(b) && broken(JOINT_UNATTESTED))) \
   || (isJoint(b) && next(epochOf(b)) == bit(n) && !broken(HEIR_UNATTESTED)))
#define isExposed (attested && quorum[epoch] == (ROLLBACK))

/* Shunning. A joint ballot commits on `next` without any member of the old quorum having to stay, so a node
 * that shuns a member of `next` keeps out of it. */
#define shuns(n, peers) (n == OLD && (shunned & (peers)) && !broken(SHUNS_AND_LISTENS))
/* So does a node that is to be the whole quorum and found the plan on its disk: it may be that already, and have forgotten a vote.
 * It asks the registry, and may take part after all if the plan is still the current epoch: see `restart`.
 * Once it knows of a later epoch it keeps out too. The code does that for every ballot; only here is it needed. */
#define isRestartedHeir(n, b) \
  (isJoint(b) && next(epochOf(b)) == bit(n) \
   && (disk[n].epoch > epochOf(b) || (boot[n].foundPlan == epochOf(b) && !broken(HEIR_RESUMES_OLD_PLAN))))
#define hears(n, b) \
  ((PAST_EPOCHS || !isJoint(b) || disk[n].epoch <= epochOf(b)) \
   && !isRestartedHeir(n, b) && !shuns(n, bit(ballot[b].owner)) && !(isJoint(b) && shuns(n, next(epochOf(b)) & ~retired) && !broken(JOINS_SHUNNED_NEXT)))
#define mayShun \
  (SHUN && !shunned && (heartbeatsCommit(OLD) || broken(SHUNS_UNWITNESSED)) \
   && (!(boot[OLD].toCompare & (SHUN)) || broken(SHUNS_UNCOMPARED)))
#define mayRetire (RETIRE && !retired && (backup == NOT_TAKEN || broken(RETIRES_UNWITNESSED)))

/* Plans. A lone owner may forget what it synced, or a joint ballot, with no peer bound to notice. So nothing goes to a
 * sync node until the registry has witnessed the plan on the leader's disk, and a lone owner that finds a plan there
 * when it boots can only abort it. */
#define planOf(b) (epochOf(b) + !isMoving(epochOf(b)))
#define planWitnessed(n, e) (heartbeatsCommit(n) || saved.epoch >= e || broken(PLAN_UNWITNESSED))
#define inherited(n, e) (boot[n].foundPlan == e && quorum[e] == bit(n) && !broken(RESUMES_OLD_PLAN))
/* Before it does, it adopts the best log of the sync nodes that it needs: see `abort`. Its past boot can ask for nothing more. */
#define asksSyncNodes (ROLLBACK && isMoving(epoch) && inherited(OLD, epoch) && !broken(ABORTS_UNASKED))
/* It need not wait for one that is down, if witnesses that cannot have forgotten anything have vouched for its disk. */
#define maySkipSyncNode WITNESSES

/* Taking over. A node may vote again, with fewer needs, and may promise a ballot that it only heard of in a refusal. */
#define mayLead(n, e, joint) (has(quorum[e], n) && !(isMoving(e) && inherited(n, e)) && (!joint || !isMoving(e) || planWitnessed(n, e) || hasGoneJoint(e)))
#define isJointIn(b, e) (b <= BALLOTS && ballot[b % (BALLOTS + 1)].rank / 8 == 2 * (e) + 1)
#define hasGoneJoint(e) (isJointIn(1, e) || isJointIn(2, e) || isJointIn(3, e) || isJointIn(4, e))
#define voters(b) (isJoint(b) -> nodes(epochOf(b)) : quorum[epochOf(b)])
#define collecting(b) (ballot[b].live && !ballot[b].won)
#define mayVote(b, n) (has(voters(b), n) && ballot[b].rank >= disk[n].promise + !collecting(b) && ballot[b].rank)

/* Unopposed ballots. Votes find what lower ballots may have committed, and stop them. A lone owner has led all of those
 * itself, so it needs none for its joint ballot, nor for term 0 of the next epoch, if it still leads when it learns of that. */
#define ownsAlone(b) (quorum[epochOf(b)] == bit(ballot[b].owner))
#define isUnopposed(b) (ballot[b].first || ownsAlone(b) || (isJoint(b) && broken(ANY_JOINT_UNOPPOSED)))
#define stillLeads(n, b) \
  (leads(n, b) || (broken(FIRST_TERM_AFTER_RESTART) && ballot[b].owner == n && disk[n].promise == ballot[b].rank))
#define earnsFirstTerm(n, b, e) \
  (stillLeads(n, b) && ballot[b].mark && isJoint(b) && isMoving(epochOf(b)) \
   && (ownsAlone(b) || broken(FIRST_TERM_OF_ANY_LEADER)) && (e == epochOf(b) + 1 || (e > epochOf(b) && broken(FIRST_TERM_OF_ANY_EPOCH))))
/* Whether ballot b, about to begin, would be out of order with ballot `other` of its epoch. Boots order two of term 0. */
#define misplacesFirstTerm(b, isFirst, other) \
  (!broken(FIRST_TERM_NOT_LOWEST) && (ballot[other].first -> b < other : (isFirst && b > other)))

/* Adopting. A sync node's log counts too: it may hold what an old member forgot after the promotion. */
#define isBestSoFar(b, n) (last(disk[n].log) > ballot[b].best && (has(quorum[epochOf(b)], n) || !broken(IGNORES_SYNC_LOGS)))
#define sourceServes(b, holdsVotedPoint) \
  (broken(SOURCE_CHECKS_PROMISE_ONLY) -> disk[ballot[b].source].promise == ballot[b].rank : holdsVotedPoint)

/* Following. A sitting leader keeps its ballot when the plan raises the epoch, and syncs under it. */
#define maySync(b) \
  (epoch >= planOf(b) && isMoving(planOf(b)) && planWitnessed(ballot[b].owner, planOf(b)) && !inherited(ballot[b].owner, planOf(b)))
#define syncsUnder(b, n) (has(next(planOf(b)), n) && (ballot[b].live -> maySync(b) : ballot[b].synced))
#define accepts(n, b) (ballot[b].rank >= disk[n].promise && (has(voters(b), n) || syncsUnder(b, n)) && hears(n, b))
#define mayFollow(b, n) (ballot[b].mark && accepts(n, b) && (ballot[b].live || ballot[b].owner != n))

/* Promoting. The registry refuses if a node relied on has restarted: see `restart`. A node that is to be the whole
 * quorum must be proven first, because afterwards nobody is left for it to wait for. */
#define fitToOwn(n) (next(epoch) != bit(n) || !needsOf(n) || broken(PROMOTES_UNPROVEN_OWNER))
/* A member that has restarted may have lost what its past boot acked, and found nothing to doubt in peers that had yet to hear
 * of the ballot. So it counts only once it holds all that those acks have committed, and they can commit no more. What others
 * commit without it is not owed. The code asks for a little more: all that was committed when it dropped those acks. */
#define outgrewPastBoot(b, n, held) \
  (n != OLD || backup != RESTORED || (held >= ballot[b].owed && held >= ballot[b].match[n]) || broken(PROMOTES_ON_MARK_ALONE))
#define owesWhatItAcks(b) (ROLLBACK && (backup == TAKEN || backup == RESTORED) && promotes(b) && has(next(epoch), OLD) && !broken(FORGETS_WHAT_IS_OWED))
#define mayDropPastAcks(b) (backup == RESTORED && promotes(b) && ballot[b].match[OLD] > disk[OLD].log.length)
#define promotes(b) (epochOf(b) == epoch && isMoving(epoch) && (isJoint(b) || broken(NO_JOINT)))
#define ackWitnessed(n) (heartbeatsCommit(n) || (has(next(epoch), n) -> broken(NEXT_UNWITNESSED) : broken(OLD_UNWITNESSED)))
#define mayPromote(b) \
  (has(ballot[b].reliedOn, ballot[b].owner) && (broken(PROMOTES_EARLY) \
   || (covers(ballot[b].reliedOn, next(epoch)) && majority(ballot[b].reliedOn, quorum[epoch]) && (ballot[b].commit || !ballot[b].live))))

/* Closing. A joint ballot on a settled record takes no appends. No plain one of its epoch outranks it, so once its mark is
 * committed only a new epoch opens the stream. The registry witnesses the proposer's disk, and refuses a past boot: see `restart`. */
#define CLOSING_EPOCH (REGROW -> 1 : LAST_EPOCH - 1)
#define mayClose(e) ((CLOSING || CLOSED_BALLOTS) && (e) == CLOSING_EPOCH && !broken(DOUBT_ON_PROPOSER))
#define isClosed(b) (isJoint(b) && !isMoving(epochOf(b)))
#define isProposer(n) (deletion.asked && deletion.by == n)
#define holdsAppends(n, b) \
  (isClosed(b) && !(broken(SUCCESSOR_REOPENS) && deletion.asked && !isProposer(n)) \
   || (broken(DOUBT_ON_PROPOSER) && isProposer(n)))
#define mayAppend(n, b) \
  (leads(n, b) && ballot[b].mark && events < EVENTS && !holdsAppends(n, b) && !(deletion.landed && epochOf(b) == LAST_EPOCH))
#define mayAskToDelete(n, b) \
  (CLOSING && !deletion.asked && epoch == CLOSING_EPOCH && epochOf(b) == epoch && leads(n, b) && ballot[b].mark \
   && (isClosed(b) || broken(DOUBT_ON_PROPOSER)) && (ballot[b].commit == ballot[b].log.length || broken(DELETES_BEFORE_MARK)))
#define mayDelete \
  (deletion.asked && epoch == CLOSING_EPOCH && (deletion.witnessed || backup == RESTORED || broken(DELETION_UNWITNESSED)))

/* Freeing. A copy that has left is saved first if it outranks the log with which the stream went on after an exclusion. */
#define mustBeSaved(log) \
  (!broken(EVERY_LEFT_COPY_IS_FREED) && (broken(POSITION_DECIDES) -> positionOf(last(log)) > positionOf(adopted) : last(log) > adopted))

/* Comparing. The leader of a joint ballot may have left the record, and so go unasked while it still counts answers.
 * To agree with a peer proves nothing while that peer has yet to hear from a third member: both may have forgotten
 * what only that one knows. Two old disks are a minority only of five. */
#define isUnsure(peer, asker) (size(nodes(disk[peer].epoch)) > 4 && (inDoubt(peer) & ~bit(asker) & nodes(disk[peer].epoch) & ~retired))
#define differs(n) \
  ((report.promise > disk[n].promise && !broken(COMPARES_POINTS_ONLY)) \
   || (report.point > last(disk[n].log) && !broken(COMPARES_PROMISES_ONLY)) \
   || (report.expired && !disk[n].expired && !broken(COMPARES_NO_EXPIRY)) \
   || (report.unsure && !broken(AGREES_WITH_UNSURE_PEER)) \
   || (isJointRank(report.promise) && !broken(JOINT_COMPARES_EQUAL)))
