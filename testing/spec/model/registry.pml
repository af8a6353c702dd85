/*
 * How a registry member restarts: Raft among A, B and C, where B may come back on an old or empty disk and keep its id,
 * and C may be suspended. The rules are those of RejoinSurvey, VoteWatermark and LogFetcher in registry/.
 *
 * A vote or an acknowledgement is one step, and acting on it is a later one, so both can outlive the disk that gave them.
 */
#define A 0
#define B 1
#define C 2

#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef SUSPEND            /* whether a leader may take C's vote; A then starts as the leader of term 1 */
#define SUSPEND 0
#endif
#ifndef IMPOSE             /* whether A, as one of two voters, may write an entry with no election */
#define IMPOSE 0
#endif
#ifndef KEPT               /* whether B's machine may remember its floor, so that it need hear nobody */
#define KEPT 0
#endif
#ifndef VOUCH              /* whether B may first reboot on its own disk, and the operator vouch for that process */
#define VOUCH 0
#endif
#ifndef SURVEYS            /* those after the first can only lower the floor */
#define SURVEYS 1
#endif

#define MAJORITY_ANSWERS 1
#define NO_TERM_FLOOR 2
#define NO_LOG_FLOOR 3
#define STANDS_BELOW_FLOOR 4
#define FOLLOWS_PAST_LEADER 5
#define UNCOMMITTED_SUSPENSION 6
#define VOTES_BEFORE_COPYING 7
#define IMPOSES_AMONG_THREE 8
#define KEEPS_NO_TERM 9
#define KEEPS_NO_OWN_ENTRY 10
#define VOUCH_OUTLIVES_PROCESS 11
#ifndef BREAK
#define BREAK 0
#endif

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define WAITING 3

/* An entry is its term. `suspension` is the length of log that ends with the suspension of C, or 0. */
typedef Disk { byte term; byte vote; byte length; byte entry[ENTRIES]; byte suspension; bit settled }
typedef Acks { byte by[3] }

Disk disk[3], backup;
Acks acks[3];
byte role[3], votes[3];
byte floorTerm, floorLog;
byte keptTerm, keptLog;    /* VoteWatermarkFile */
byte heard, heardTerm, heardLog, surveys;
bit excused, backedUp, vouched;
byte owed;                 /* how many committed entries B had when it lost its disk */
byte committed[ENTRIES], committedLength, elected;
hidden byte i;

#define bitOf(n) (1 << (n))
#define name(n) ('A' + (n))
#define lastTerm(n) (disk[n].length == 0 -> 0 : disk[n].entry[disk[n].length - 1])
#define rank(n) (lastTerm(n) * 8 + disk[n].length)
#define isVoter(m, n) ((m) != C || disk[n].suspension == 0)
#define isMajority(set, n) (disk[n].suspension > 0 -> ((set) & 3) == 3 : ((set) == 3 || (set) >= 5))
#define holding(n, k) ((acks[n].by[A] >= k) + 2 * (acks[n].by[B] >= k) + 4 * (acks[n].by[C] >= k))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

/* P5: B votes only once it has again the last committed entry that it forgot, and so all before it. */
#define owesCommitted (owed > 0 && (disk[B].length < owed || disk[B].entry[owed - 1] != committed[owed - 1]))

/* VoteWatermark.allowsVote and VoteWatermark.allowsLeader */
#define hasFloorLog(c) (BREAK == NO_LOG_FLOOR || rank(B) >= floorLog || (BREAK == VOTES_BEFORE_COPYING && rank(c) >= floorLog))
#define allowsVote(c, t) (hasFloorLog(c) && (BREAK == NO_TERM_FLOOR || (t) > floorTerm))
#define allowsLeader(t) (BREAK == FOLLOWS_PAST_LEADER || (t) >= floorTerm)

/* B keeps what it acknowledges, and what it sends as a leader. A write is one step with its flush. */
inline keepLog(who) { keptLog = (KEPT && who == B && surveys == 0 -> max(keptLog, rank(B)) : keptLog) }

inline copy(to, from) {
  to.term = from.term; to.vote = from.vote; to.length = from.length;
  to.suspension = from.suspension; to.settled = from.settled;
  for (i : 0 .. ENTRIES - 1) { to.entry[i] = from.entry[i] }
}

inline become(n, next) {
  role[n] = next; votes[n] = 0; acks[n].by[A] = 0; acks[n].by[B] = 0; acks[n].by[C] = 0
}

inline learnTerm(who, from) {
  if
  :: disk[from].term > disk[who].term -> disk[who].term = disk[from].term; disk[who].vote = 0; become(who, FOLLOWER)
  :: else
  fi
}

inline write(n) {
  disk[n].entry[disk[n].length] = disk[n].term; disk[n].length++; acks[n].by[n] = disk[n].length
}

#define campaign(n) \
  :: d_step { role[n] <= CANDIDATE && disk[n].term < TERMS && isVoter(n, n) -> \
       disk[n].term++; disk[n].vote = n + 1; become(n, CANDIDATE); votes[n] = bitOf(n); \
       printf("> %c stands in term %d\n", name(n), disk[n].term) }

#define vote(n, c) \
  :: d_step { role[c] == CANDIDATE && role[n] != WAITING && isVoter(c, n) && rank(c) >= rank(n) \
         && (disk[c].term > disk[n].term || (disk[c].term == disk[n].term && disk[n].vote == 0)) \
         && ((n != B && (c != B || BREAK == STANDS_BELOW_FLOOR)) || allowsVote(c, disk[c].term)) -> \
       assert(n != B || !owesCommitted); \
       learnTerm(n, c); disk[n].vote = c + 1; votes[c] = votes[c] | bitOf(n); \
       printf("> %c votes for %c\n", name(n), name(c)) }

#define win(n) \
  :: d_step { role[n] == CANDIDATE && isMajority(votes[n], n) -> \
       printf("> %c leads term %d\n", name(n), disk[n].term); \
       assert((elected & bitOf(disk[n].term)) == 0); \
       elected = elected | bitOf(disk[n].term); become(n, LEADER) }

#define propose(n) \
  :: d_step { role[n] == LEADER && disk[n].length < ENTRIES -> \
       write(n); printf("> %c writes entry %d\n", name(n), disk[n].length) }

/* Only after it has committed in its own term, as the invitation that goes first ensures. */
#define suspend(n) \
  :: d_step { SUSPEND && role[n] == LEADER && disk[n].length < ENTRIES && disk[n].suspension == 0 \
         && committedLength > 0 && committed[committedLength - 1] == disk[n].term -> \
       write(n); disk[n].suspension = disk[n].length; printf("> %c suspends C\n", name(n)) }

/* RejoinSurvey.votersAfterMove. The entry gives B a new id; the model lets the old one vote on, which is worse. */
#define impose(n) \
  :: d_step { IMPOSE && disk[n].term < TERMS && disk[n].length < ENTRIES \
         && (disk[n].settled || BREAK == IMPOSES_AMONG_THREE) -> \
       disk[n].term++; disk[n].vote = 0; write(n); become(n, FOLLOWER); \
       printf("> %c writes entry %d with no election\n", name(n), disk[n].length) }

#define follow(n, l) \
  :: d_step { role[l] == LEADER && role[n] != WAITING && disk[l].term >= disk[n].term \
         && (n != B || allowsLeader(disk[l].term)) -> \
       learnTerm(n, l); become(n, FOLLOWER); \
       for (i : 0 .. ENTRIES - 1) { disk[n].entry[i] = disk[l].entry[i] } \
       disk[n].length = disk[l].length; disk[n].suspension = disk[l].suspension; disk[n].settled = disk[l].settled; \
       keepLog(n); if :: BREAK != KEEPS_NO_OWN_ENTRY -> keepLog(l) :: else fi; \
       acks[l].by[n] = disk[l].length; printf("> %c copies %c's log\n", name(n), name(l)) }

#define commit(n) \
  :: d_step { role[n] == LEADER && lastTerm(n) == disk[n].term && isMajority(holding(n, disk[n].length), n) -> \
       printf("> %c commits entry %d\n", name(n), disk[n].length); \
       for (i : 0 .. disk[n].length - 1) { \
         assert(i >= committedLength || committed[i] == disk[n].entry[i]); committed[i] = disk[n].entry[i] } \
       committedLength = max(committedLength, disk[n].length); disk[n].settled = disk[n].suspension > 0 }

/* LogFetcher: with no leader, B takes a better log one entry at a time, and may stop anywhere. It acknowledges nothing. */
#define copyFrom(n) \
  :: d_step { surveys > 0 && floorLog != 255 && rank(B) < floorLog && rank(n) > rank(B) -> \
       learnTerm(B, n); become(B, FOLLOWER); i = 0; \
       do :: i < disk[n].length - 1 && disk[B].entry[i] == disk[n].entry[i] -> i++ :: else -> break od; \
       disk[B].entry[i] = disk[n].entry[i]; disk[B].length = i + 1; \
       disk[B].suspension = (disk[n].suspension <= i + 1 -> disk[n].suspension : 0); \
       for (i : disk[B].length .. ENTRIES - 1) { disk[B].entry[i] = 0 } \
       printf("> B copies entry %d from %c\n", disk[B].length, name(n)) }

/* RejoinSurvey: one answer at a time, while the others carry on. The best log says whether C need be heard. */
#define hear(n) \
  :: d_step { heard != 0 && (heard & bitOf(n)) == 0 -> \
       heard = heard | bitOf(n); heardTerm = max(heardTerm, disk[n].term); weigh(n); printf("> B hears %c\n", name(n)) }

inline weigh(n) {
  if
  :: rank(n) > heardLog ->
     heardLog = rank(n); excused = disk[n].settled || (BREAK == UNCOMMITTED_SUSPENSION && disk[n].suspension > 0)
  :: else
  fi
}

inline beginSurvey() { surveys++; heard = bitOf(B); heardTerm = disk[B].term; weigh(B) }

#define member(n, x, y) campaign(n) vote(n, x) vote(n, y) win(n) propose(n) follow(n, x) follow(n, y) commit(n)

init {
#if SUSPEND
  d_step {
    for (i : A .. C) { disk[i].term = 1; disk[i].vote = A + 1; disk[i].entry[0] = 1; disk[i].length = 1 }
    role[A] = LEADER; elected = bitOf(1); committed[0] = 1; committedLength = 1; keepLog(B)
  }
#endif
  do
  member(A, B, C) member(B, A, C) member(C, A, B) suspend(A) suspend(B) hear(A) hear(C)
  copyFrom(A) copyFrom(C) impose(A)

  /* MemberRejoin.vouch. The code also has a majority answer, which can only raise the floor. */
  :: d_step { VOUCH && surveys == 0 && !vouched -> become(B, FOLLOWER); vouched = true; printf("> B reboots, and is vouched for\n") }
  /* A disk that was never backed up comes back empty. */
  :: d_step { surveys == 0 && !backedUp -> copy(backup, disk[B]); backedUp = true; printf("> B's disk is copied\n") }
  :: d_step { surveys == 0 ->
       for (i : 0 .. ENTRIES - 1) { owed = (i < committedLength && disk[B].entry[i] == committed[i] -> i + 1 : owed) }
       keptTerm = (KEPT && BREAK != KEEPS_NO_TERM -> disk[B].term : 0);
       copy(disk[B], backup); become(B, WAITING); floorTerm = 255; floorLog = 255; backedUp = false;
       backup.term = 0; backup.vote = 0; backup.length = 0; backup.suspension = 0; backup.settled = 0;
       for (i : 0 .. ENTRIES - 1) { backup.entry[i] = 0 }
       beginSurvey(); printf("> B restarts on that copy\n") }
  :: d_step { surveys > 0 && surveys < SURVEYS && heard == 0 -> beginSurvey(); printf("> B asks again\n") }
  :: d_step { heard == 7 || (heard == 3 && excused) || ((BREAK == MAJORITY_ANSWERS || (BREAK == VOUCH_OUTLIVES_PROCESS && vouched)) && heard > bitOf(B)) ->
       floorTerm = min(floorTerm, heardTerm); floorLog = min(floorLog, heardLog);
       heard = 0; heardTerm = 0; heardLog = 0; excused = false;
       role[B] = (role[B] == WAITING -> FOLLOWER : role[B]); printf("> B has its floor\n") }
  /* The code also has a majority answer, which can only raise this floor. */
  :: d_step { KEPT && role[B] == WAITING && rank(B) >= keptLog ->
       floorTerm = keptTerm; floorLog = keptLog; heard = 0; heardTerm = 0; heardLog = 0; excused = false;
       role[B] = FOLLOWER; printf("> B has its floor from its machine\n") }
  od
}
