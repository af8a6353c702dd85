/*
 * A restored stream's first epoch, and the cuts of later generations (Restore.recoveryOf, RestoreCuts, ForcedRecovery, Admission and
 * Subscription.doubtAfter). The old cluster may recover the stream by force at any time, and is backed up twice, the last time perhaps by
 * a complete salvage. The new one restores either generation or both. Any restore may break off or meet damage, and the operator may
 * confirm a reset at any time. The new cluster may lose restored events, and recover the stream (RecoveryCommands.keepsCuts). Applications append whenever the stream lets them.
 *
 * A tail that resumes must be told "lost" unless the stream has the events that it was given. One from within the last backup must not be.
 * A restore that has stored an event takes no append until it is whole, has met damage or has been given up, and then it takes them.
 */
#ifndef RECOVERIES
#define RECOVERIES 1
#endif
#ifndef RESTORES
#define RESTORES 2
#endif
#ifndef LATE_RECOVERY
#define LATE_RECOVERY 0 /* A stored position may be from a recovery that came after a backup. */
#endif
#ifndef GUARDED
#define GUARDED 1 /* Before the fourth cluster version, only the operator keeps applications away from an unfinished restore. */
#endif
#ifndef CHECKED
#define CHECKED 0 /* Each tail names its last event, and is judged by that alone. */
#endif

#define FIRST_EPOCH_IS_THE_NEXT 1
#define ANY_OLD_EPOCH_GETS_THE_CUT 2
#define SAVED_RECOVERY_IS_DROPPED 3
#define NO_CUT_AFTER_A_RESET 4
#define EARLIER_BACKUP_FINISHES 5
#define CUT_RISES_BEFORE_THE_EVENTS 6
#define CUT_RISES_WITHOUT_RECOVERIES 7
#define CUT_NEVER_RISES 8
#define OTHER_HISTORY_FINISHES 9
#define APPENDS_WHILE_UNFINISHED 10
#define LATER_GENERATION_IS_NOT_GUARDED 11
#define SALVAGE_IS_NOT_GUARDED 12
#define DAMAGE_KEEPS_THE_CUTS 13
#define RESET_KEEPS_THE_CUT 14
#define RECOVERY_DROPS_THE_CUTS 15
#ifndef BREAK
#define BREAK 0
#endif

#define NO_CUT 9
#define EPOCH_STEP (BREAK == FIRST_EPOCH_IS_THE_NEXT || wanted.isSalvage -> 1 : 10)
#define min(a, b) ((a) < (b) -> (a) : (b))

/* A log of up to two events, each named by the epoch that wrote it. Epoch 1 is the first, and each later one is a recovery with a cut. */
typedef History { byte end; byte event[2]; byte epoch; byte cutOf[2]; byte lowestCut; byte oldCut; bit isSalvage }
History old, saved[2], given;
/* The new cluster's stream. Its epoch and cuts are those of the recoveries before the restore. */
History new;
/* The restore's cut is its record's source, and its goal is the record's cut. */
byte restoreEpoch, restoreCut, goal, unconfirmedCut = NO_CUT;
byte backups, restores, generation;
bit restoring, finished, everFinished, isSettled, isStopped, hasLost;
/* How far the restores that have not been given up were to reach. Only the checks read it. */
byte owedEnd;
#define isPartial (new.end < owedEnd)
/* A bare position is judged only by the restores that begin after it was kept. */
bit isBare, awaitsRestore;

inline copyRecoveries(to, from) { to.epoch = from.epoch; to.cutOf[0] = from.cutOf[0]; to.cutOf[1] = from.cutOf[1] }
inline copy(to, from) { to.end = from.end; to.event[0] = from.event[0]; to.event[1] = from.event[1]; copyRecoveries(to, from) }

#define agreeAt(a, b, p) (a.end <= p || b.end <= p || a.event[p] == b.event[p])
#define agree(a, b) (agreeAt(a, b, 0) && agreeAt(a, b, 1))

#define cutOfRecovery(e) (given.epoch < e && e <= new.epoch && BREAK != SAVED_RECOVERY_IS_DROPPED -> new.cutOf[e - 2] : NO_CUT)
#define cutOfRestore (given.epoch > new.epoch && BREAK != ANY_OLD_EPOCH_GETS_THE_CUT -> 0 : restoreCut)
#define isUnchanged \
  (given.epoch == restoreEpoch || \
   (given.epoch < restoreEpoch && given.end <= cutOfRestore && given.end <= cutOfRecovery(2) && given.end <= cutOfRecovery(3)))
#define hasLastEvent (given.end <= new.end && new.event[given.end - 1] == given.event[given.end - 1])
#define mayResume (CHECKED -> hasLastEvent : (isBare -> given.end <= unconfirmedCut : isUnchanged))
#define isUnfinished (unconfirmedCut != NO_CUT && (new.end < goal || new.end < unconfirmedCut) && BREAK != APPENDS_WHILE_UNFINISHED)

#define wanted saved[generation]
#define hasOtherRecoveries(g) (new.end < restoreCut && saved[g].epoch != new.epoch && BREAK != OTHER_HISTORY_FINISHES)
#define mayContinue(g) (agree(new, saved[g]) && new.end <= saved[g].end && (restoreCut <= saved[g].end || BREAK == EARLIER_BACKUP_FINISHES))

#define orNone(cut) (BREAK == NO_CUT_AFTER_A_RESET && unconfirmedCut == NO_CUT -> NO_CUT : (cut))

inline raiseCut() {
  if
  :: wanted.end >= goal && wanted.epoch >= new.epoch && wanted.epoch < restoreEpoch && BREAK != CUT_NEVER_RISES ->
       restoreCut = wanted.end; goal = wanted.end; unconfirmedCut = orNone(wanted.lowestCut);
       if :: BREAK != CUT_RISES_WITHOUT_RECOVERIES -> copyRecoveries(new, wanted) :: else fi
  :: else
  fi
}

inline liftSalvage() {
  if :: wanted.isSalvage && goal == wanted.end && wanted.oldCut > unconfirmedCut -> unconfirmedCut = wanted.oldCut :: else fi
}

inline guard() {
  if
  :: goal < wanted.end && BREAK != LATER_GENERATION_IS_NOT_GUARDED -> goal = wanted.end
  :: else
  fi;
  unconfirmedCut = (wanted.isSalvage && BREAK == SALVAGE_IS_NOT_GUARDED -> wanted.oldCut : orNone(min(unconfirmedCut, wanted.end)))
}

inline lowerCuts() {
  restoreCut = min(restoreCut, new.end); goal = min(goal, new.end);
  unconfirmedCut = (unconfirmedCut == NO_CUT -> NO_CUT : min(unconfirmedCut, new.end))
}

inline begin(g) {
  restores++; restoring = true; finished = false; isSettled = false; awaitsRestore = false; generation = g; printf("> generation %d is being restored\n", g);
  if
  :: restoreEpoch == 0 ->
       copyRecoveries(new, wanted); restoreEpoch = wanted.epoch + EPOCH_STEP; restoreCut = wanted.end; goal = wanted.end;
       unconfirmedCut = wanted.lowestCut
  :: else ->
       unconfirmedCut = orNone(min(unconfirmedCut, wanted.lowestCut));
       if :: BREAK == CUT_RISES_BEFORE_THE_EVENTS -> raiseCut() :: else fi
  fi;
  if :: new.end < wanted.end -> guard(); owedEnd = (owedEnd > wanted.end -> owedEnd : wanted.end) :: else fi
}

inline save() {
  copy(saved[backups], old); saved[backups].lowestCut = min(old.end, old.lowestCut); printf("> generation %d is saved\n", backups); backups++
}

#define restore(g) :: d_step { g < backups && !restoring && restores < RESTORES && mayContinue(g) && !hasOtherRecoveries(g) -> begin(g) }

init {
  old.epoch = 1; old.lowestCut = NO_CUT;
  do
  :: d_step { !isStopped && old.end < 2 -> old.event[old.end] = old.epoch; old.end++; printf("> the old cluster appends\n") }
  :: d_step { !isStopped && old.epoch <= RECOVERIES && old.end > 0 ->
       old.end--; old.event[old.end] = 0; old.cutOf[old.epoch - 1] = old.end; old.epoch++; old.lowestCut = min(old.lowestCut, old.end);
       printf("> it recovers the stream with %d events\n", old.end) }
  :: d_step { !isStopped && backups < 2 -> save() }
  :: d_step { !isStopped && backups < 2 -> isStopped = true; saved[backups].isSalvage = true; saved[backups].oldCut = old.lowestCut; save() }
  :: d_step { given.end == 0 && old.end > 0 -> copy(given, old); printf("> a tail keeps its position and epoch\n") }
  :: d_step { given.end == 0 && old.end > 0 && (backups == 0 || old.epoch == saved[0].epoch || LATE_RECOVERY) ->
       copy(given, old); isBare = true; awaitsRestore = true; printf("> a tail keeps only its position\n") }
  restore(0) restore(1)
  :: d_step { restoring && new.end < wanted.end && agree(new, wanted) ->
       new.event[new.end] = wanted.event[new.end]; new.end++; printf("> an event is restored\n") }
  :: d_step { restoring && new.end == wanted.end && agree(new, wanted) ->
       raiseCut(); liftSalvage(); restoring = false; finished = true; everFinished = !GUARDED; isSettled = !isPartial; printf("> the restore ends\n") }
  :: d_step { restoring -> restoring = false; printf("> the restore breaks off\n") }
  :: d_step { restoring && new.end < wanted.end -> if :: BREAK != DAMAGE_KEEPS_THE_CUTS -> lowerCuts() :: else fi;
       restoring = false; owedEnd = 0; isSettled = true; printf("> the restore meets damage\n") }
  :: d_step { restoreEpoch > 0 && GUARDED && !hasLost && isUnfinished && new.end > 0 ->
       hasLost = true; new.end--; new.event[new.end] = 0; if :: BREAK == RECOVERY_DROPS_THE_CUTS -> lowerCuts() :: else fi;
       restoring = false; finished = false; isSettled = false; printf("> the new cluster recovers the stream with %d events\n", new.end) }
  :: d_step { restoreEpoch > 0 && !isBare -> if :: BREAK != RESET_KEEPS_THE_CUT -> lowerCuts() :: else fi;
       unconfirmedCut = NO_CUT; owedEnd = 0; isSettled = true; printf("> a reset is confirmed\n") }
  :: assert(!(isSettled && isUnfinished) && (!isPartial || isUnfinished || CHECKED || !GUARDED))
  :: d_step { restoreEpoch > 0 && new.end < 2 && (GUARDED -> !isUnfinished : finished || (everFinished && !isBare && !restoring)) ->
       new.event[new.end] = 99; new.end++; printf("> the new cluster appends\n") }
  :: assert(given.end == 0 || restoreEpoch == 0 || (awaitsRestore && !CHECKED) || !mayResume || agree(given, new))
  :: assert(!finished || isBare || given.epoch != wanted.epoch || given.end != wanted.end || wanted.end <= saved[0].end || mayResume)
  :: assert(!CHECKED || given.end == 0 || given.end > new.end || !agree(given, new) || mayResume)
  od
}
