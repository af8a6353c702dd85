/*
 * The feed of one stream, through failovers, a move, crashes, a lost disk, a forced recovery and a false vouch.
 *
 * Replication is taken as proven by stream.pml: an election, a promotion and the copy of a log are one step each.
 * Every step of the feed is separate, and a notice or a confirmation can be held up for any time, or lost.
 *
 * Checked:
 *   order     No event is delivered before every earlier event since the feed began.
 *   no miss   When nothing more can happen, every committed event has been delivered.
 *   news      By then the group has been told of a forced recovery.
 *   no debt   By then no replica owes a notice.
 *   no flood  No notice names the history from before the feed began.
 *
 * Not modelled: timers, notices of truncations, leases, the worker's memory of repeats, and the time in which the feed is
 * being turned on. The partition is an ordinary stream that does not fail.
 */

/* The bounds. Quorums are sets of bits: A is 1, B is 2, C is 4 and D is 8. */
#ifndef FROM
#define FROM 7
#endif
#ifndef TO
#define TO FROM
#endif
#ifndef APPENDS
#define APPENDS 2
#endif
#ifndef CRASHES      /* The node restarts, with only what it had journalled. */
#define CRASHES 0
#endif
#ifndef DEATHS       /* The node never returns. Every quorum keeps a majority. */
#define DEATHS 0
#endif
#ifndef RECOVERIES   /* All but one member are gone, and the stream is recovered by force. */
#define RECOVERIES 0
#endif
#ifndef CUTS         /* The recovery meets damage, and keeps only what the survivor knew to be committed. */
#define CUTS 0
#endif
#ifndef VOUCHES      /* A false vouch: the stream goes on with the log of one member, and no record says that events were lost. */
#define VOUCHES 0
#endif
#ifndef LOSSES       /* A collector forgets a notice, or a confirmation. */
#define LOSSES 0
#endif
#ifndef PARKS        /* A read fails, and the worker parks the stream. It may then be replaced. */
#define PARKS 0
#endif
#ifndef COLLECTORS
#define COLLECTORS 1
#endif

/* The rules. BREAK=NAME leaves one out, which must break a promise. */
#define RULE(name) (BREAK != name)
#ifndef BREAK
#define BREAK 0
#endif
#define FOLLOWERS_OWE      1  /* Every replica keeps an announced position, and not only the leader. */
#define BEGIN_IS_DURABLE   2  /* Its first value is journalled with the write. */
#define ONLY_COMMITTED     3  /* A notice ends at the commit point. */
#define CONFIRM_AFTER      4  /* A notice is confirmed only once the partition has it. */
#define COPY_BEGINS_LOW    5  /* A new copy owes what its source owes. */
#define COPY_INHERITS      6  /* It owes no more than that. */
#define SWEEP_BY_MAJORITY  7  /* The sweep attends to a debt although a member is down. */
#define NUDGE_IS_ANSWERED  8  /* A leader that is nudged offers a notice, even an empty one. */
#define RECOVERY_LOWERS    9  /* A recovery lowers that position to its cut. */
#define STALE_IS_IGNORED  10  /* A confirmation from before a recovery is ignored. SAME_BALLOT would catch it too, so both are left out. */
#define PARKED_IS_SAVED   11  /* A group's checkpoint has the parked streams. */
#define PARKED_HOLDS_BACK 12  /* Later notices of a parked stream wait with it. */
#define OWES_UNCOMMITTED  13  /* A debt reaches to the end of the log, and not to the commit point. */
#define CHOSEN_COPY_ASKS  14  /* A copy that a recovery has read asks the registry for the outcome, which nobody tells it. */
#define RECOVERY_IS_OWED  15  /* A recovery is a debt, even if no event is. */
#define READS_TO_THE_END  16  /* After the notice of a recovery, a worker reads up to the stream's present end. */
#define SAME_BALLOT       17  /* A confirmation counts only in a log that ends in the ballot of the one that gave its notice. */

#define N 4
#define NOBODY 9
#define ABSENT 9
#define START 1               /* One event is from before the feed began. */
#define has(set, n) (((set) >> (n)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))
#define majority(some, of) (2 * size((some) & (of)) > size(of))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define max(a, b) ((a) > (b) -> (a) : (b))

/* Replication. A log is its length and the ballot of its last entry. */
byte last[N], ballot[N], committed[N];
byte quorum = FROM, next, alive = 15, leader, term = 1, truth = START, lineage;
bool moved = (FROM == TO), wantsLeader;

/* The feed on a node: the announced position in memory and as journalled, and whether the stream is in the leader's outbox. */
byte announced[N] = ABSENT, journalled[N] = ABSENT;
bool offered;

/* After a recovery the stream has one member. It may have yet to learn of that, and to see it announced. */
bool learnt = true, newsOwed;
byte cut;

/* A collector's notice, and the nodes that it has yet to confirm it to. */
typedef Held { bool busy, stored, recovers; byte from, to, line, under, tell };
Held held[COLLECTORS];
chan partition = [2] of { byte, byte, byte, bool };

/* The group. Bit p of "delivered" says that the event that now has position p has been handled. */
byte delivered = 1, parkedFrom, parkedTo, parkedLine;
bool parked, parkedRecovers, toldOfRecovery;

byte appends, crashes, deaths, recoveries, vouches, losses, parks;
hidden byte i, best;

#define member(n) (has(quorum | next, n) && has(alive, n))
#define debtEnd(n) (RULE(OWES_UNCOMMITTED) -> last[n] : committed[n])
#define owes(n) (member(n) && announced[n] != ABSENT && (announced[n] < debtEnd(n) || (newsOwed && RULE(RECOVERY_IS_OWED))))
#define holds(n) ((member(n) && ballot[n] == term && last[n] == last[leader]) << (n))
#define holders (holds(0) | holds(1) | holds(2) | holds(3))
#define below(p) ((1 << (p)) - 1)

#define begin(n, position) \
  if \
  :: announced[n] == ABSENT -> announced[n] = position; journalled[n] = (RULE(BEGIN_IS_DURABLE) -> announced[n] : ABSENT) \
  :: else \
  fi

/* Node n takes the log of node s. The notes of the slice carry the source's announced position, or else its commit point. */
#define noted(s) (announced[s] == ABSENT -> committed[s] : announced[s])
inline copy(n, s) {
  if
  :: last[s] > committed[n] && (RULE(FOLLOWERS_OWE) || has(next & ~quorum, n)) ->
     begin(n, (RULE(COPY_BEGINS_LOW) || has(quorum, n) -> committed[n] : committed[s]));
     if
     :: RULE(COPY_INHERITS) && noted(s) > last[n] && noted(s) > announced[n] ->
        announced[n] = noted(s);
        journalled[n] = announced[n]
     :: else
     fi
  :: else
  fi;
  last[n] = last[s];
  ballot[n] = ballot[s];
  committed[n] = max(committed[n], committed[s])
}

inline leave(n) {
  last[n] = 0; ballot[n] = 0; committed[n] = 0; announced[n] = ABSENT; journalled[n] = ABSENT
}

inline depose() {
  leader = NOBODY; offered = false
}

/* Node n wins with the votes of a set of nodes, and adopts their best log. An idle stream holds no election. */
#define mayElect(n, voters) (leader == NOBODY && (wantsLeader || next != 0 || appends < APPENDS) && has(quorum & (voters), n) \
  && ((voters) & ~(alive & (quorum | next))) == 0 && majority(voters, quorum) && size(voters) <= 2)
inline elect(n, voters) {
  best = n;
  for (i : 0 .. N - 1) {
    if
    :: has(voters, i) && (ballot[i] > ballot[best] || (ballot[i] == ballot[best] && last[i] > last[best])) -> best = i
    :: else
    fi
  }
  if
  :: best != n -> copy(n, best)
  :: else
  fi;
  term++; ballot[n] = term; leader = n; wantsLeader = false; learnt = true
}
#define ELECT(n, m) :: d_step { mayElect(n, (1 << n) | (1 << m)) -> elect(n, (1 << n) | (1 << m)); printf("> %d is elected by %d\n", n, m) }

/* An ordinary read of the positions from up to to. It shows what is committed, and needs a leader. */
#define readable (leader != NOBODY && majority(holders, quorum) && committed[leader] == last[leader])
inline deliver(from, to, line, recovers) {
  if
  :: recovers ->   /* The application drops what it has from the cut on, even if the notice is a late repeat. */
     printf("> the worker tells of the recovery\n");
     toldOfRecovery = true; delivered = delivered & below(cut); from = min(from, cut);
     to = (RULE(READS_TO_THE_END) -> max(to, truth) : to)
  :: else
  fi;
  printf("> the worker reads %d up to %d\n", from, to);
  assert(line != lineage || vouches > 0 || (delivered & below(from)) == below(from));   /* order */
  delivered = delivered | (below(min(to, truth)) & ~below(from))
}

inline forget(c) {
  held[c].busy = false; held[c].stored = false; held[c].recovers = false; held[c].from = 0; held[c].to = 0; held[c].line = 0; held[c].under = 0; held[c].tell = 0
}

inline told(c, n) {
  held[c].tell = held[c].tell & ~(1 << n);
  if
  :: held[c].tell == 0 && held[c].stored -> forget(c)
  :: else
  fi
}

/* A confirmation is not journalled, and counts only up to the end of the replica's own log. */
#define mayTell(c, n) (has(held[c].tell, n) && (held[c].stored || !RULE(CONFIRM_AFTER)))
#define TELL(c, n) \
  :: d_step { mayTell(c, n) -> printf("> %d is told of %d\n", n, held[c].to); \
       if \
       :: member(n) && announced[n] != ABSENT && (held[c].line == lineage || !RULE(STALE_IS_IGNORED)) -> \
          announced[n] = max(announced[n], (held[c].under == ballot[n] || !RULE(SAME_BALLOT) || !RULE(STALE_IS_IGNORED) -> min(held[c].to, last[n]) : 0)); \
          newsOwed = newsOwed && held[c].line != lineage \
       :: else \
       fi; told(c, n) } \
  :: d_step { mayTell(c, n) && losses < LOSSES -> losses++; printf("> the confirmation to %d is lost\n", n); told(c, n) }

#define COLLECT(c) \
  :: d_step { !held[c].busy && offered -> offered = false; held[c].busy = true; held[c].line = lineage; held[c].under = ballot[leader]; \
       held[c].recovers = newsOwed; held[c].from = (newsOwed -> min(noted(leader), cut) : noted(leader)); \
       held[c].tell = (quorum | next) & alive; \
       held[c].to = max(held[c].from, (RULE(ONLY_COMMITTED) -> committed[leader] : last[leader])); \
       held[c].stored = (held[c].from == held[c].to && !newsOwed); \
       printf("> collector %d takes %d up to %d\n", c, held[c].from, held[c].to); \
       assert(held[c].from >= START) /* no flood */ } \
  :: d_step { held[c].busy && !held[c].stored && len(partition) < 2 -> partition ! held[c].from, held[c].to, held[c].line, held[c].recovers; \
       printf("> collector %d appends its notice\n", c); held[c].stored = true; \
       if :: held[c].tell == 0 -> forget(c) :: else fi } \
  :: d_step { held[c].busy && losses < LOSSES -> losses++; printf("> collector %d crashes\n", c); forget(c) } \
  TELL(c, 0) TELL(c, 1) TELL(c, 2) TELL(c, 3)

/* The sweep is seconds slower than a collector, but one that is held up can be overtaken by another. */
#define aCollectorIsFree (!held[0].busy || !held[COLLECTORS - 1].busy)
#define sweeps(n) (owes(n) && learnt && has(quorum, n) && aCollectorIsFree && (RULE(SWEEP_BY_MAJORITY) || (quorum & ~alive) == 0))

#define NODE(n) \
  :: d_step { leader != NOBODY && leader != n && member(n) && (ballot[n] != term || last[n] != last[leader]) -> \
       copy(n, leader); printf("> %d follows up to %d\n", n, last[n]) } \
  :: d_step { member(n) && !learnt && RULE(CHOSEN_COPY_ASKS) -> learnt = true; printf("> %d learns of the recovery\n", n) } \
  :: d_step { sweeps(n) && leader == NOBODY && !wantsLeader -> wantsLeader = true; printf("> %d asks for a leader\n", n) } \
  :: d_step { sweeps(n) && readable && has(holders, n) && !offered && (RULE(NUDGE_IS_ANSWERED) || owes(leader)) -> \
       offered = true; printf("> %d nudges the leader\n", n) } \
  :: d_step { member(n) && crashes < CRASHES -> crashes++; announced[n] = journalled[n]; newsOwed = (lineage > 0); printf("> %d crashes\n", n); \
       committed[n] = min(committed[n], START); \
       if :: leader == n -> depose() :: else fi } \
  :: d_step { member(n) && deaths < DEATHS && majority(alive & ~(1 << n), quorum) && (moved || majority(alive & ~(1 << n), TO)) -> \
       deaths++; alive = alive & ~(1 << n); leave(n); printf("> %d dies\n", n); \
       if :: leader == n -> depose() :: else fi } \
  :: d_step { has(quorum & alive, n) && next == 0 && recoveries < RECOVERIES -> recoveries++; lineage++; moved = true; \
       printf("> the stream is recovered from %d, up to %d\n", n, last[n]); \
       delivered = delivered & below(committed[n]); truth = committed[n]; cut = truth; learnt = false; newsOwed = true; \
       last[n] = (CUTS -> cut : last[n]); \
       begin(n, committed[n]); \
       if :: RULE(RECOVERY_LOWERS) -> announced[n] = min(announced[n], committed[n]); journalled[n] = announced[n] :: else fi; \
       for (i : 0 .. N - 1) { if :: i != n -> leave(i) :: else fi } \
       quorum = 1 << n; depose() } \
  :: d_step { has(quorum & alive, n) && next == 0 && last[n] < truth && ballot[n] == term && vouches < VOUCHES -> vouches++; moved = true; \
       printf("> a false vouch keeps the log of %d, up to %d\n", n, last[n]); \
       truth = last[n]; delivered = delivered & below(truth); \
       for (i : 0 .. N - 1) { if :: i != n -> leave(i) :: else fi } \
       quorum = 1 << n; depose() }

active proctype world() {
  byte from, to, line;
  bool recovers;
  d_step {
    for (i : 0 .. N - 1) {
      if
      :: has(FROM, i) -> last[i] = START; committed[i] = START; ballot[i] = 1
      :: else
      fi
    }
  }
  do
  :: d_step { leader != NOBODY && appends < APPENDS ->
       appends++; begin(leader, committed[leader]); last[leader]++; printf("> %d appends up to %d\n", leader, last[leader]);
       offered = offered || !RULE(ONLY_COMMITTED) }
  :: d_step { leader != NOBODY && committed[leader] < last[leader] && majority(holders, quorum) ->
       committed[leader] = last[leader]; truth = last[leader]; printf("> %d commits up to %d\n", leader, truth);
       offered = offered || owes(leader) }

  /* The move. Every new member must hold all that is committed, and those that are left out give up their copies. */
  :: d_step { !moved && next == 0 -> next = TO; printf("> a move is planned\n") }
  :: d_step { next != 0 && readable && (next & alive & ~holders) == 0 ->
       printf("> the move is promoted\n");
       for (i : 0 .. N - 1) { if :: !has(next, i) -> leave(i) :: else fi }
       quorum = next; next = 0; moved = true; depose() }

  NODE(0) NODE(1) NODE(2) NODE(3)
  ELECT(0, 0) ELECT(0, 1) ELECT(0, 2) ELECT(0, 3) ELECT(1, 0) ELECT(1, 1) ELECT(1, 2) ELECT(1, 3)
  ELECT(2, 0) ELECT(2, 1) ELECT(2, 2) ELECT(2, 3) ELECT(3, 0) ELECT(3, 1) ELECT(3, 2) ELECT(3, 3)
  COLLECT(0)
#if COLLECTORS > 1
  COLLECT(1)
#endif

  /* The worker. Going back to an earlier checkpoint would only repeat deliveries, and is left out. */
  :: d_step { (len(partition) > 0 || parked) && leader == NOBODY && !wantsLeader -> wantsLeader = true }
  :: d_step { len(partition) > 0 && (!parked || !RULE(PARKED_HOLDS_BACK)) && leader != NOBODY &&
              (readable || !RULE(ONLY_COMMITTED)) ->
       partition ? from, to, line, recovers; deliver(from, to, line, recovers); from = 0; to = 0; line = 0; recovers = false }
  :: d_step { len(partition) > 0 && !parked && parks < PARKS ->
       parks++; parked = true; partition ? parkedFrom, parkedTo, parkedLine, parkedRecovers; printf("> the worker parks the stream\n") }
  :: d_step { len(partition) > 0 && parked && RULE(PARKED_HOLDS_BACK) ->
       partition ? from, to, line, recovers; parkedFrom = min(parkedFrom, from); parkedTo = max(parkedTo, to);
       parkedLine = min(parkedLine, line); parkedRecovers = parkedRecovers || recovers; from = 0; to = 0; line = 0; recovers = false }
  :: d_step { parked && readable -> deliver(parkedFrom, parkedTo, parkedLine, parkedRecovers);
       parked = false; parkedRecovers = false; parkedFrom = 0; parkedTo = 0; parkedLine = 0 }
  :: d_step { parked && !RULE(PARKED_IS_SAVED) -> parked = false; printf("> another worker takes over\n") }

  :: timeout -> break
  od;
  printf("> nothing more can happen\n");
  assert(appends == APPENDS && moved && len(partition) == 0);
  assert((delivered & below(truth)) == below(truth));        /* no miss */
  assert(lineage == 0 || toldOfRecovery);                    /* news */
  assert(!owes(0) && !owes(1) && !owes(2) && !owes(3))       /* no debt */
}
