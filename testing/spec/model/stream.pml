/* One stream, its replicas and its registry record. Run by ../check; ../README.md says what a pass means.
 *
 * There are no message queues. A ballot keeps what its leader sent, and a node may act on that at any later time or
 * never, even after the leader has gone. That covers loss, delay, repeats, pauses and partitions.
 */
#include "bounds.pml"
#include "state.pml"
#include "rules.pml"
#include "ballots.pml"
#include "rows.pml"
#include "closing.pml"
#if EXPIRY
#include "expiry.pml"
#endif
#include "moves.pml"
#include "disks.pml"
#if ABSENT
#include "exclusion.pml"
#endif
#if REBUILD
#include "rebuild.pml"
#endif
#include "promises.pml"

#define me _pid

#if EXPIRY
#define EXPIRING(b) \
  :: d_step { leads(me, b) && ballot[b].commit && !ballot[b].expires && !wasHidden -> expire(b, me) } \
  :: d_step { mayFollow(b, me) && ballot[b].expires -> takeExpiry(b, me) }
#else
#define EXPIRING(b)
#endif

#define UNDER(b) \
  EXPIRING(b) \
  :: d_step { mayVote(b, me) -> vote(b, me) } \
  :: d_step { leads(me, b) && ballot[b].won && !ballot[b].mark -> adopt(b, me) } \
  :: d_step { mayAppend(me, b) -> append(b, me) } \
  :: d_step { mayAskToDelete(me, b) -> askToDelete(b, me) } \
  :: d_step { mayFollow(b, me) -> follow(b, me) } \
  :: d_step { ROWS && rowFits(b, me) -> followBlind(b, me) } \
  :: d_step { leads(me, b) && mayDropPastAcks(b) -> ballot[b].match[OLD] = 0; ballot[b].needs[OLD] = 0 } \
  :: d_step { mayPromote(b) && ballot[b].owner == me -> promote(b) } \
  :: d_step { inDoubt(me) && ballot[b].live && ballot[b].mark && boot[me].prover != b -> beginProof(b, me) }

active [N] proctype node() provided (!has(stopped, me)) {
  ready;
end:
  do
  UNDER(1)
#if BALLOTS > 1
  UNDER(2)
#endif
#if BALLOTS > 2
  UNDER(3)
#endif
#if BALLOTS > 3
  UNDER(4)
#endif
  :: atomic {
       has(LEADERS, me) && begun < BALLOTS ->
       select (pickedBallot : 1 .. BALLOTS); select (pickedEpoch : disk[me].epoch .. epoch);
       if
       :: isMoving(pickedEpoch) || mayClose(pickedEpoch) -> pickedJoint = true
       :: isJointRank(disk[me].promise) -> pickedFirst = true
       :: skip
       fi;
       d_step {
         campaign(pickedBallot, me, pickedEpoch, pickedJoint, pickedFirst);
         pickedBallot = 0; pickedEpoch = 0; pickedJoint = false; pickedFirst = false
       }
     }
  :: atomic {
       disk[me].epoch < epoch && newsMatters(me) ->
       select (pickedEpoch : disk[me].epoch + 1 .. epoch);
       d_step { hearNews(me, pickedEpoch); pickedEpoch = 0 }
     }
  :: atomic {
       boot[me].toCompare && !report.pending ->
       select (pickedPeer : 0 .. N - 1);
       d_step { ask(me, pickedPeer); pickedPeer = 0 }
     }
  :: d_step { report.pending && report.to == me -> compare(me) }
  :: d_step { disk[me].waitsFor && !needsOf(me) -> prove(me) }  /* all it waited for have left or been retired */
  :: d_step { has(vouched, me) && inDoubt(me) && (!(ABSENT) || broken(VOUCH_PROVES_IN_PLACE)) -> takeVouch(me) }
#if ABSENT
  :: d_step { maySurvey(me) -> answerSurvey(me) }
  :: d_step { mayEndComparison(me) -> boot[me].toCompare = boot[me].toCompare & sharers(me) }
  :: d_step { mayRestart(me) && has(vouched, me) && heartbeatsCommit(me) -> restarts++; stopVouched(me) }
#endif
  :: d_step { mayRestart(me) -> restarts++; crash(me) }
  :: d_step { mayStopCleanly(me) -> restarts++; stopCleanly(me) }
  :: d_step { mayCrashWhole(me) -> restarts++; crashWhole(me) }
  od
}

/* The registry, the operator, and fate. */
active proctype world() provided (stopped != ALL) {
  d_step { begin(); ready = true };
end:
  do
  :: d_step { isMoving(epoch) -> abort() }
  :: d_step { epoch < LAST_EPOCH && !isMoving(epoch) -> plan() }
  :: d_step { mayDelete -> delete() }
  :: d_step { ROLLBACK && backup == NOT_TAKEN -> takeBackup() }
  :: d_step { backup == TAKEN && !isExposed -> restoreBackup() }
#if ALSO_OLD
  :: d_step { secondBackup == NOT_TAKEN -> takeSecondBackup() }
  :: d_step { secondBackup == TAKEN -> restoreSecondBackup() }
#endif
#if REBUILD
  :: atomic { !rebuilt -> select (pickedEpoch : 0 .. epoch); d_step { rebuild(pickedEpoch); pickedEpoch = 0 } }
#endif
  :: d_step { mayVouch -> vouch() }
#if ABSENT
  :: d_step { mayExclude -> exclude() }
  :: d_step { forked && committed.length -> falseVouchFreesNothing() }
#endif
  :: d_step { mayShun -> shun() }
  :: d_step { shunned && !retired && heartbeatsCommit(OLD) -> shunned = 0 }
  :: d_step { mayRetire -> retire() }
  :: d_step { committed.length -> audit() }
#if EXPIRY
  :: d_step { expiredStaysHidden() }
#endif
  od
}
