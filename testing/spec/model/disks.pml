/* Restarts, old disks, and the two ways to be proven again. */

inline copyDisk(to, from) {
  to.promise = from.promise; to.epoch = from.epoch; to.waitsFor = from.waitsFor; to.commit = from.commit; to.expired = from.expired;
  copyLog(to.log, from.log)
}

inline forgetReport() { report.pending = false; report.unsure = false; report.expired = false; report.to = 0; report.from = 0; report.epoch = 0; report.promise = 0; report.point = 0 }

/* A clean stop reports the disk's position. A boot only checks it, so a backup may be from an earlier boot. */
#define mayRestart(n) (restarts < RESTARTS && has(RESTARTING, n))
#define mayStopCleanly(n) (mayRestart(n) && heartbeatsCommit(n) && (!boot[n].toCompare || broken(CLEAN_STOP_ENDS_COMPARISON)))

inline restart(n) {
  resign(n);
  for (i : 1 .. BALLOTS) {
    if :: !broken(NO_BOOT_CHECK) -> ballot[i].reliedOn = ballot[i].reliedOn & ~bit(n) :: else fi;
    if :: !ballot[i].live && !mayPromote(i) -> ballot[i].reliedOn = 0 :: else fi
  };
  if :: report.pending && report.to == n -> forgetReport() :: else fi;
  if :: isProposer(n) && !deletion.landed && !broken(DELETION_OUTLIVES_BOOT) -> forgetDeletion() :: else fi;
#if ABSENT
  if :: has(survey.answered, n) -> forgetSurvey() :: else fi;
#endif
  if :: !broken(VOUCH_OUTLIVES_BOOT) -> vouched = vouched & ~bit(n) :: else fi;
  if :: broken(DOUBT_IN_MEMORY) -> disk[n].waitsFor = 0 :: else fi;
  boot[n].foundPlan = (isMoving(disk[n].epoch) && (quorum[disk[n].epoch] == bit(n) || (next(disk[n].epoch) == bit(n) && epoch > disk[n].epoch)) -> disk[n].epoch : 0);
  boot[n].prover = 0; boot[n].due = 0; boot[n].dueExpiry = false; boot[n].toCompare = 0;
  boot[n].excused = (n == OLD -> shunned : 0)
}

inline stopCleanly(n) { printf("> %c stops cleanly and boots\n", name(n)); flush(n); restart(n) }

/* Only the process dies, and the machine shows that the disk has all that it relied on. What was not flushed is still lost, and
 * may have been committed by an old disk and a third. The old one has yet to ask this node, and may have asked the third too soon. */
#define isAwaited(n) has(boot[0].toCompare | boot[1].toCompare | boot[N - 1].toCompare | boot[N / 2].toCompare | boot[N - 2].toCompare, n)
#define mayCrashWhole(n) \
  (SAME_MACHINE && mayRestart(n) && (!boot[n].toCompare || broken(MACHINE_ENDS_COMPARISON)) && (!isAwaited(n) || broken(WHOLE_THOUGH_AWAITED)))
inline crashWhole(n) { printf("> %c crashes and boots on the same machine\n", name(n)); restart(n) }

inline crash(n) {
  printf("> %c crashes and boots\n", name(n));
  restart(n);
  boot[n].toCompare = (has(nodes(epoch), n) -> nodes(epoch) & ~bit(n) & ~boot[n].excused & ~retired : 0)
}

/* The operator's word is true when it is given. A node may hear of it much later, and another's disk may be restored meanwhile. */
#define mayVouch (VOUCH && (backup != RESTORED || FALSE_VOUCH || broken(VOUCHES_FOR_OLD_DISK)))
inline vouch() { for (i : 0 .. N - 1) { vouched = vouched | (inDoubt(i) != 0) << i }; printf("> the operator vouches\n") }
inline takeVouch(n) { printf("> %c hears of the vouch\n", name(n)); boot[n].toCompare = 0; prove(n) }

inline takeBackup() { copyDisk(saved, disk[OLD]); backup = TAKEN; printf("> %c is backed up\n", name(OLD)) }

/* A quorum of one may forget marks. Without its witnesses it may forget events too, and the answers given about them.
 * The history that it took over in a promotion, and all that it commits afterwards, must stay. So must what it has
 * committed under a joint ballot of the present plan. */
inline forgiveQuorumOfOne() {
  carried = quorum[epoch] == (ROLLBACK) && !promotedAt;
  for (i : 0 .. LOG - 1) {
    if :: quorum[epoch] == (ROLLBACK) && disk[OLD].log.at[i] == promotedAt -> carried = true :: else fi
  };
  top = last(committed) / 8;
  if
  :: carried && !(isJoint(top) && epochOf(top) == epoch && isMoving(epoch)) ->
     agree(committed, disk[OLD].log); forgiven = LOCAL_READS && shared < committed.length;
     for (m : 0 .. LOG - 1) { assert(!WITNESSES || m < shared || m >= committed.length || !isEvent(committed, m)) };
     cut(committed, shared); for (i : 0 .. N - 1) { resign(i) }
  :: else
  fi;
  promotedAt = 0
}

inline restoreBackup() {
  copyDisk(disk[OLD], saved); backup = RESTORED; attested = false; printf("> %c is rolled back\n", name(OLD));
  saved.promise = 0; saved.epoch = 0; saved.waitsFor = 0; saved.commit = 0; saved.expired = false; cut(saved.log, 0);
  crash(OLD);
  forgiveQuorumOfOne()
}

#if ALSO_OLD
inline takeSecondBackup() { copyDisk(secondSaved, disk[SECOND]); secondBackup = TAKEN; printf("> %c is backed up\n", name(SECOND)) }

inline restoreSecondBackup() {
  copyDisk(disk[SECOND], secondSaved); secondBackup = RESTORED; printf("> %c is rolled back\n", name(SECOND));
  secondSaved.promise = 0; secondSaved.epoch = 0; secondSaved.waitsFor = 0; secondSaved.commit = 0; cut(secondSaved.log, 0);
  crash(SECOND)
}
#endif

/* Stopping, flushing and reporting are one step: to have stopped earlier is only to have lost messages. */
inline shun() { flush(OLD); shunned = SHUN; printf("> %c shuns set %d\n", name(OLD), shunned) }

/* The ROLLBACK node refuses a retired id as it does a shunned one. The others go on dealing with it. */
inline retire() {
  retired = RETIRE; printf("> set %d is retired\n", retired);
  if :: backup == NOT_TAKEN -> flush(OLD); shunned = RETIRE :: else fi;
  for (i : 0 .. N - 1) { boot[i].toCompare = boot[i].toCompare & ~retired };
  skip
}

inline compare(n) {
  printf("> %c compares with %c: differs=%d\n", name(n), name(report.from), differs(n));
  if
  :: has(boot[n].toCompare, report.from) && has(nodes(report.epoch), n) && differs(n) ->
     top = report.epoch; learn(n, top);
     if
     :: has(nodes(disk[n].epoch), n) -> disk[n].waitsFor = disk[n].waitsFor | nodes(disk[n].epoch) & ~boot[n].excused & ~bit(n)
     :: else
     fi
  :: else
  fi;
  boot[n].toCompare = boot[n].toCompare & ~bit(report.from);
  forgetReport()
}

inline ask(n, peer) {
  if
  :: has(boot[n].toCompare, peer) ->
     report.pending = true; report.unsure = isUnsure(peer, n); report.to = n; report.from = peer;
     report.epoch = disk[peer].epoch; report.promise = disk[peer].promise; report.point = last(disk[peer].log); report.expired = disk[peer].expired;
     for (i : 1 .. BALLOTS) {
       if :: leads(peer, i) && ballot[i].mark && !broken(REPORTS_FLUSHED_ONLY) -> report.point = last(ballot[i].log) :: else fi
     };
     if :: !SLOW_REPORTS -> compare(n) :: else fi
  :: else
  fi
}

/* A round that carries the ballot, and that all whom n needs accept. The proof is complete in `follow`. */
inline beginProof(b, n) {
  round(b);
  carries(b, broken(PROOF_BY_MAJORITY), false, false);
  countAmong(ALL);
  if
  :: carried && has((broken(PROOF_BY_MAJORITY) -> set : counted), n) ->
     boot[n].dueExpiry = disk[ballot[b].owner].expired;
     boot[n].prover = b; boot[n].due = (broken(PROOF_TO_COMMIT_POINT) -> ballot[b].commit : ballot[b].log.length)
  :: else
  fi
}
