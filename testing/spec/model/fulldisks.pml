/*
 * The repair of a full member (NodeTable.isOverdueIn, Targets, Move.dismissIfFull, NodeTable.wouldFreeze). A stream starts on three of the
 * nodes. Disks fill and stay full, reports of that are late, and a wave may ask for any quorum of two or three. The grace period never ends.
 *
 * No promotion may take away a majority that is known to have room. Once nothing more can happen, no move may be open, and no member
 * may be full and behind if enough other nodes have room. That must take few aborted moves.
 */
#ifndef NODES
#define NODES 4
#endif
#ifndef FULL
#define FULL 1
#endif

#define WAITS_FOR_THE_GRACE_PERIOD 1
#define MOVE_WAITS_FOR_ROOM 2
#define TARGET_KEEPS_FULL_MEMBER 3
#define ONLY_PLANS_ARE_CHECKED 4
#ifndef BREAK
#define BREAK 0
#endif

/* Sets of nodes. */
#define ALL ((1 << NODES) - 1)
#define has(set, n) (((set) >> (n)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define isMajority(set, members) (2 * size((set) & (members)) > size(members))

byte quorum = 7, next, target, filled, behind = ALL & ~7, avoided;
byte reportedFull, reportedLagging;
byte aborts;
bit waveIsOver, faultsAreOver;

#define overdue (quorum & reportedFull & (BREAK == WAITS_FOR_THE_GRACE_PERIOD -> 0 : reportedLagging))
#define kept (quorum & ~overdue & ~(avoided & reportedFull))
#define pool (ALL & ~reportedFull & ~avoided)
#define isRepair(set) \
  (size(set) == size(quorum) && \
   (BREAK == TARGET_KEEPS_FULL_MEMBER -> (set) != quorum : (kept & ~(set)) == 0 && ((set) & ~kept & ~pool) == 0))
#define wouldFreeze(set) (!isMajority(~reportedFull | (isMajority(~reportedFull, quorum) -> 0 : quorum), set))

#define node(n) \
  :: d_step { !faultsAreOver && !has(filled, n) && size(filled) < FULL -> filled = filled | 1 << n; printf("> %d is full\n", n) } \
  :: d_step { has(filled & ~reportedFull, n) -> reportedFull = reportedFull | 1 << n; printf("> %d reports that it is full\n", n) } \
  :: d_step { has((quorum | next) & behind & ~filled, n) -> behind = behind & ~(1 << n); printf("> %d catches up\n", n) }

init {
  do
  node(0) node(1) node(2) node(3)
#if NODES > 4
  node(4)
#endif
  :: d_step { !faultsAreOver -> faultsAreOver = true }
  :: d_step { isMajority(~filled, quorum) && (filled & ~behind) != 0 -> behind = behind | filled; printf("> an append passes the full nodes over\n") }
  :: d_step { reportedLagging != (quorum & behind) -> reportedLagging = quorum & behind; printf("> the leader reports who lags\n") }
  :: atomic { !waveIsOver && target == 0 ->
       waveIsOver = true; select (target : 1 .. ALL); target = (size(target) == 2 || size(target) == 3 -> target : 0) }
  :: atomic { target == 0 && next == 0 && overdue != 0 && size(kept | pool) >= size(quorum) ->
       select (target : 1 .. ALL); target = (isRepair(target) -> target : 0) }
  :: d_step { target != 0 ->
       next = (next == 0 && !wouldFreeze(target) -> target : next); printf("> the set %d is asked for, and the plan is %d\n", target, next); target = 0 }
  /* A heartbeat is quicker than a move. */
  :: d_step { (next & filled & behind) != 0 && BREAK != MOVE_WAITS_FOR_ROOM ->
       avoided = avoided | (next & filled & behind); reportedFull = reportedFull | avoided; behind = behind | (ALL & ~quorum); next = 0;
       aborts++; printf("> the move is given up\n"); assert(aborts <= FULL + 1) }
  :: d_step { next != 0 && (next & behind) == 0 && isMajority(~behind, quorum) ->
       if
       :: !wouldFreeze(next) || BREAK == ONLY_PLANS_ARE_CHECKED ->
            printf("> it is promoted\n"); assert(isMajority(~reportedFull, next) || !isMajority(~reportedFull, quorum)); quorum = next
       :: else -> printf("> its promotion is refused\n")
       fi;
       behind = behind | (ALL & ~quorum); next = 0 }
  :: timeout -> assert(next == 0 && ((quorum & behind) == 0 || size(ALL & ~filled) < size(quorum))); break
  od
}
