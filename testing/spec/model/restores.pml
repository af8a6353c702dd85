/*
 * One stream of a cluster into which another's backup is restored, with the rules of Restore and RecoveryCommands. The backup may lack
 * the stream, and a tail may create it at any time. Any request to record the restore may arrive late, and any number of times.
 *
 * From the end of the restore until the reset, the leader's cut is no higher than the backup's end. After the reset it has none.
 */
#define NEW_STREAMS_GET_NO_CUT 1
#define EMPTY_STREAMS_GET_NO_CUT 2
#define ANY_EPOCH_IS_CHANGED 3
#define LEADER_IS_NOT_TOLD 4
#ifndef BREAK
#define BREAK 0
#endif

#define NO_CUT 9
#define EPOCHS 6

byte epoch, cut = NO_CUT, leaderCut = NO_CUT, savedEnd;
byte askedIn[EPOCHS] = NO_CUT;
bit marked, restored, resetting, reset;

inline create(first) { epoch = 1; cut = first; leaderCut = first }
inline tellLeader() { leaderCut = (BREAK == LEADER_IS_NOT_TOLD -> leaderCut : cut) }
inline record(wanted) { askedIn[epoch] = wanted; cut == wanted; tellLeader() }

active proctype operator() {
  if :: savedEnd = 0 :: savedEnd = 2 fi;
  marked = true;
  if
  :: savedEnd == 0
  :: atomic { savedEnd > 0 && epoch == 0 -> create(savedEnd) }
  :: savedEnd > 0 && epoch > 0 -> record(savedEnd)
  fi;
  if
  :: epoch > 0 && savedEnd == 0 && BREAK != EMPTY_STREAMS_GET_NO_CUT -> record(0)
  :: else
  fi;
  restored = true;
  resetting = true;
  marked = false;
  if
  :: atomic { cut != NO_CUT -> epoch++; cut = NO_CUT }; tellLeader()
  :: cut == NO_CUT
  fi;
  reset = true
}

active proctype others() {
  byte named;
end:
  do
  :: atomic { epoch == 0 -> create((marked && BREAK != NEW_STREAMS_GET_NO_CUT -> 0 : NO_CUT)) }
  :: atomic { epoch > 0 && epoch < EPOCHS - 1 ->
       named = 1; do :: named < epoch -> named++ :: break od;
       if
       :: askedIn[named] != NO_CUT && askedIn[named] != cut && (named == epoch || BREAK == ANY_EPOCH_IS_CHANGED) ->
            epoch++; cut = askedIn[named]
       :: else
       fi;
       named = 0 }
  :: leaderCut = cut
  :: assert((!restored || resetting || epoch == 0 || leaderCut <= savedEnd) && (!reset || leaderCut == NO_CUT))
  od
}
