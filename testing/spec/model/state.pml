/* The state, and the small operations on sets and logs. */

#define bit(n) (1 << (n))
#define has(set, n) (((set) >> (n)) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4))
#define covers(set, q) (((set) & (q)) == (q))
#define majority(set, q) (2 * size((set) & (q)) > size(q))

/* A log entry is its point: the ballot that wrote it and the position after it. Points rank as numbers do. */
#define point(b, position) ((b) * 8 + (position))
#define positionOf(p) ((p) % 8)
#define last(log) (log.length == 0 -> 0 : log.at[log.length - 1])
#define isEvent(log, index) (index > 0 && positionOf(log.at[index]) > positionOf(log.at[index - 1]))
typedef Log { byte length; byte at[LOG] }

/* Ballots are numbered from 1 in rising order, but begin in any order. The number stands for (term, node, boot). */
#define rankOf(e, joint, b) ((e) * 16 + (joint) * 8 + (b))
#define isJointRank(rank) has(rank, 3)
#define epochOf(b) (ballot[b].rank / 16)
#define isJoint(b) isJointRank(ballot[b].rank)
#define leads(n, b) (ballot[b].live && ballot[b].owner == n)
typedef Ballot {
  byte rank;                      /* 0 until it begins */
  byte owner;
  bool live;                      /* its owner has not given it up */
  bool won;
  bool first;                     /* its term is 0 */
  bool synced;                    /* by the time it was given up, it may have sent to sync nodes */
  byte votes, best, source;       /* the best last point among the votes, and who has it */
  byte mark, commit;              /* as lengths of the log */
  byte told;                      /* the commit point that its messages carry */
  byte match[N], needs[N];        /* each node's best answer, and who must be in the same round for it to count */
  byte owed;                      /* how much the answers of the ROLLBACK node may have committed */
  byte reliedOn;                  /* whose acks a promotion would witness */
#if EXPIRY
  bool expires; byte sentWithout; /* its messages carry the expiry, but for those that left while its log was no longer than this */
  byte expiryAcks, expiryNeeds[N];
#endif
  Log log                         /* the leader's memory, and every message that it sent */
}
Ballot ballot[BALLOTS + 1];

typedef Disk { byte promise, epoch, waitsFor, commit; bool expired; Log log }
Disk disk[N];

/* What a node keeps only until it restarts. It is proven on holding `due` entries of the ballot `prover`. */
typedef Boot { byte toCompare, excused, foundPlan, prover, due; bool dueExpiry }
Boot boot[N];

typedef Report { bool pending, unsure, expired; byte to, from, epoch, promise, point }
Report report;

/* The registry, with its past records. Epochs 2 and 4 are the plans, if the run has them. */
#if REGROW
#define next(e) ((e) == 3 -> (REGROW) : 0)
#else
#define next(e) ((e) == 2 -> (Q1) : ((e) == 4 -> (Q2) : 0))
#endif
#define isMoving(e) (next(e) != 0)
#define nodes(e) (quorum[e] | next(e))
byte epoch, quorum[LAST_EPOCH + 1], retired;
byte shunned;                     /* by the ROLLBACK node, as of its last committed heartbeat */
byte vouched;                     /* the nodes whose present boot the operator has vouched for */

/* A conditional deletion on its way to the registry, with the position that it was checked at. */
typedef Deletion { bool asked, witnessed, landed; byte by, position }
Deletion deletion;

#if ABSENT
/* The answers that an exclusion rests on, and the best log among them, which the registry then keeps as `adopted`. */
typedef Survey { byte answered, sound, best; bool isFalse }
Survey survey;
byte adopted;
bool forked;                      /* the exclusion rested on a false vouch */
Log former, rescued;              /* what was committed before that, and the best copy that was saved to a file */
inline forgetSurvey() { survey.answered = 0; survey.sound = 0; survey.best = 0; survey.isFalse = false }
#define isOfFormerHistory(n) (forked && has(ABSENT, n) && disk[n].epoch <= CLOSING_EPOCH)
#else
#define isOfFormerHistory(n) false
#define forgetSurvey() skip
#endif

#if REBUILD
bool rebuilt;
byte stopped;                     /* the nodes that the rebuild left out, or all if it called the stream lost */
#else
#define stopped 0
#endif

#define NOT_TAKEN 0
#define TAKEN 1
#define RESTORED 2
byte backup; Disk saved;
#if ALSO_OLD
byte secondBackup; Disk secondSaved;
#else
#define secondBackup NOT_TAKEN
#endif

Log committed;                    /* what clients may have been told */
bool wasHidden;                   /* a reader may have been told that the event has expired */
bool forgiven;                    /* a quorum of one forgot some of it */
bool attested;                    /* the ROLLBACK node's witnesses know of something that its backup lacks */
byte promotedAt;                  /* the joint mark that installed the current quorum */
byte begun, events, restarts;
bool ready, pickedJoint, pickedFirst; byte pickedBallot, pickedEpoch, pickedPeer;

/* Scratch, dead between steps. */
hidden byte i, j, k, m, shared, set, members, counted, doubtful, carried, top, leftOut, stated, needed[N];

/* Lines that start with "> " tell the story of a failure: see `check --try`. */
#define name(n) ('A' + (n))

inline copyLog(to, from) { for (j : 0 .. LOG - 1) { to.at[j] = from.at[j] }; to.length = from.length }
inline cut(list, n) { do :: list.length > n -> list.length--; list.at[list.length] = 0 :: else -> break od; skip }
inline add(list, entry) { list.at[list.length] = entry; list.length++ }

#if EXPIRY
inline forgetExpiryAcks(b) { ballot[b].expiryAcks = 0; for (j : 0 .. N - 1) { ballot[b].expiryNeeds[j] = 0 }; skip }
#else
#define forgetExpiryAcks(b) skip
#endif

/* Sets `shared` to the length of the common prefix. */
inline agree(x, y) {
  shared = 0;
  do :: shared < x.length && shared < y.length && x.at[shared] == y.at[shared] -> shared++ :: else -> break od;
  skip
}
