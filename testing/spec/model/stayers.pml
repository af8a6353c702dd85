/*
 * Which members have everything after an exclusion (LastExclusion), and all the rules that ask: a second exclusion, a retirement, a
 * vouch, a recovery and the freeing of an excluded copy. One event has been acknowledged by some majority of FACTOR members. Every vouch
 * is true, and any node may be down or crash at any time, so each step picks those that take part.
 *
 * The stream never goes on without the event unless the operator has accepted that, a recovery that gives no warning has it, and an
 * excluded copy is freed unsaved only if the stream has it.
 */
#ifndef FACTOR
#define FACTOR 5
#endif
#ifndef BALLOTS
#define BALLOTS 2
#endif

#define RETIREMENT_ERASES_THE_EXCLUSION 1
#define VOUCH_STANDS_IN_FOR_A_STAYER 2
#define RETIREMENT_GOES_BY_HEARTBEATS 3
#define HALF_THE_QUORUM_HAS_ALL 4
#define RECOVERY_KEEPS_THE_NOTES 5
#define ACCEPTED_LOSS_KEEPS_THE_NOTES 6
#define WRITTEN_MARK_IS_REPORTED 7
#ifndef BREAK
#define BREAK 0
#endif

#define ALL ((1 << FACTOR) - 1)
#define has(set, n) (((set) >> (n)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))
#define within(set, whole) (((set) & ~(whole)) == 0)
#define majority(set) (2 * size((set) & quorum) > size(quorum))
#define larger(a, b) ((a) > (b) -> (a) : (b))

/* The nodes. A log is its last mark's ballot, and whether it has the event. */
byte holders, mark[FACTOR], waitsFor[FACTOR], freed;
byte ballot, epochOf[BALLOTS + 1], marked;
bit leaderHasIt;

/* The registry. A note is the rank above which an excluded copy must be saved. */
byte quorum = ALL, retired, epoch, formerFactor, note[FACTOR];
bit awaitsRetiredDisk;

bit lossAccepted, recovered, recoveredHasIt;
hidden byte i, best, needed;

#define rank(n) (2 * mark[n] + has(holders, n))
#define suffice(members) ((members) == size(quorum) || 2 * (members) >= larger(size(quorum), formerFactor))
#define needsEveryMember (!suffice(size(quorum) / 2 + 1))
#define needsRecovery (awaitsRetiredDisk || !majority(~retired))
#define mayLackItsBestLog (formerFactor > 0 && size(quorum) > 2 && (quorum & retired) && BREAK != ACCEPTED_LOSS_KEEPS_THE_NOTES)
#define isCovered(best) (epochOf[(best) / 2] >= epoch)
#define leads (ballot > 0 && epochOf[ballot] == epoch && !needsRecovery && !recovered)

inline findBest(set) {
  best = 0; needed = 0;
  for (i : 0 .. FACTOR - 1) { if :: has(set, i) -> best = larger(best, rank(i)); needed = needed | waitsFor[i] :: else fi }
}

inline lowerNotes(to) {
  for (i : 0 .. FACTOR - 1) { note[i] = (note[i] > to -> to : note[i]) }
}

inline exclude(staying) {
  findBest(staying);
  if
  :: isCovered(best) || 2 * size(staying) > formerFactor - (BREAK == RETIREMENT_ERASES_THE_EXCLUSION -> size(retired & ~quorum) : 0) ->
     lowerNotes((mayLackItsBestLog -> 0 : best));
     for (i : 0 .. FACTOR - 1) {
       note[i] = (has(quorum & ~staying, i) -> best : note[i]);
       waitsFor[i] = (has(staying, i) && size(staying) > 2 -> staying : 0)
     };
     formerFactor = larger(formerFactor, size(quorum)); quorum = staying; epoch++; marked = 0;
     printf("> set %d stays\n", staying)
  :: else
  fi
}

/* Nobody waits for a retired member. The registry alone keeps the others from going on without it. */
inline elect(voters) {
  findBest(voters);
  if
  :: within(needed & ~retired, voters) ->
     ballot++; epochOf[ballot] = epoch; leaderHasIt = best % 2; marked = 0;
     printf("> set %d elects a leader, which has %d events\n", voters, leaderHasIt)
  :: else
  fi
}

inline recover(found) {
  findBest(found);
  recovered = true; recoveredHasIt = best % 2;
  printf("> a recovery from set %d keeps %d events\n", found, recoveredHasIt);
  if
  :: BREAK == HALF_THE_QUORUM_HAS_ALL || isCovered(best) -> needed = 2 * size(found & quorum) >= size(quorum)
  :: else -> needed = suffice(size(found & quorum))
  fi;
  assert(!needed || recoveredHasIt || lossAccepted);
  if :: BREAK != RECOVERY_KEEPS_THE_NOTES -> lowerNotes((mayLackItsBestLog -> 0 : best)) :: else fi;
  formerFactor = 0
}

#define mayTakePart(set) ((set) <= ALL && within(set, quorum & ~retired) && majority(set) && !needsRecovery && !recovered)
#define members(set) \
  :: d_step { mayTakePart(set) && (set) != quorum -> exclude(set) } \
  :: d_step { mayTakePart(set) && ballot < BALLOTS -> elect(set) } \
  :: d_step { (set) <= ALL && needsRecovery && !recovered && within(quorum & ~retired, set) && !((set) & freed) -> recover(set) }
#define fourSets(first) members((first)) members((first + 1)) members((first + 2)) members((first + 3))

#define node(n) \
  :: d_step { leads && has(quorum & ~retired & ~marked, n) -> \
       marked = marked | (1 << n); mark[n] = ballot; holders = holders & ~(1 << n) | (leaderHasIt << n); \
       assert(!majority(marked) || leaderHasIt || lossAccepted); printf("> %d has caught up\n", n) } \
  :: d_step { leads && has(marked, n) && majority(marked) && waitsFor[n] -> waitsFor[n] = 0; printf("> %d is proven\n", n) } \
  :: d_step { !has(retired, n) && !recovered -> \
       awaitsRetiredDisk = awaitsRetiredDisk || (has(quorum, n) && needsEveryMember && BREAK != RETIREMENT_GOES_BY_HEARTBEATS); \
       retired = retired | (1 << n); printf("> %d is retired by force\n", n) } \
  :: d_step { has(quorum & ~retired, n) && !recovered && needsEveryMember -> \
       lossAccepted = true; retired = retired | (1 << n); printf("> %d is retired, and the loss is accepted\n", n) } \
  :: d_step { has(~quorum & ~retired & ~freed, n) && (recovered || (leads && majority(marked))) -> \
       assert(!has(holders, n) || rank(n) > (mayLackItsBestLog -> 0 : note[n]) || (recovered -> recoveredHasIt : leaderHasIt)); \
       freed = freed | (1 << n); printf("> %d frees its copy\n", n) }

init {
  /* Members are alike, so the first ones have the event. */
  select (holders : FACTOR / 2 + 1 .. FACTOR);
  holders = (1 << holders) - 1;
  do
  fourSets(0) fourSets(4)
  node(0) node(1) node(2)
#if FACTOR > 3
  fourSets(8) fourSets(12) node(3)
#endif
#if FACTOR > 4
  fourSets(16) fourSets(20) fourSets(24) fourSets(28) node(4)
#endif
  :: d_step { formerFactor > 0 && !recovered && (majority(marked) || (marked && BREAK == WRITTEN_MARK_IS_REPORTED)) ->
       if :: mayLackItsBestLog -> lowerNotes(0) :: else fi;
       formerFactor = 0; printf("> the registry is told of the mark\n") }
  :: d_step { awaitsRetiredDisk && !recovered && (!needsEveryMember || BREAK == VOUCH_STANDS_IN_FOR_A_STAYER) ->
       awaitsRetiredDisk = false; printf("> the operator vouches\n") }
  od
}
