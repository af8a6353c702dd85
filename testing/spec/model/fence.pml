/*
 * The fence before a forced recovery (UnfencedQuorum), and a vouch after a retirement (RetirementCheck.vouchedFor). The first FACTOR nodes
 * are the stream's members. At factor 1 the other three are its witnesses. Any node may be cut off from the registry for any time.
 *
 * Once the stream has been recovered, its old nodes must never be able to acknowledge an append.
 */
#ifndef FACTOR
#define FACTOR 3
#endif
#if FACTOR == 1
#define NODES 4
#define NEEDED 3
#else
#define NODES FACTOR
#define NEEDED (FACTOR / 2 + 1)
#endif
#ifndef VIEWS
#define VIEWS 4
#endif

#define RETIRED_MEANS_STOPPED 1
#define FOLLOWERS_TELL_EACH_OTHER 2
#define VOUCH_AFTER_RECOVERY 3
#ifndef BREAK
#define BREAK 0
#endif

byte view, lossView;
bit lostIn[VIEWS + 1];
byte retiredIn[NODES], seen[NODES], reported[NODES];
bit ended[NODES];
bit needsRetiredDisk, recovered;
hidden byte i, j, count, found;

#define showsRetired(version, n) (retiredIn[n] > 0 && version >= retiredIn[n])

/* A leader deals with each of the others, but they need not deal with each other. */
#define runs(views, n) (!showsRetired(views[n], n))
#define deal(views, a, b) (runs(views, a) && runs(views, b) && !showsRetired(views[a], b) && !showsRetired(views[b], a))
#define serves(n) (!ended[n] && (n >= FACTOR || !lostIn[seen[n]]))
#define mayServe(n) ((n >= FACTOR || reported[n] < lossView) && (BREAK != RETIRED_MEANS_STOPPED || retiredIn[n] == 0))

#define search(limit, counts) \
  found = false; \
  for (i : 0 .. limit - 1) { \
    count = 0; \
    for (j : 0 .. NODES - 1) { count = count + (counts) } \
    found = found || count >= NEEDED \
  }

inline publish() {
  count = 0;
  for (j : 0 .. FACTOR - 1) { count = count + (retiredIn[j] == 0) }
  lostIn[view] = needsRetiredDisk || 2 * count <= FACTOR
}

/* Members are alike, so they are retired in order. */
#define mayRetire(n) (retiredIn[n] == 0 && view < VIEWS && !recovered && (FACTOR == 1 || n == 0 || retiredIn[(n > 0 -> n - 1 : 0)] > 0))

#define node(n) \
  :: d_step { mayRetire(n) -> \
       view++; retiredIn[n] = view; lossView = (n < FACTOR -> view : lossView); publish(); printf("> %d is retired\n", n) } \
  :: d_step { FACTOR > 1 && mayRetire(n) -> \
       view++; retiredIn[n] = view; lossView = view; needsRetiredDisk = true; publish(); \
       printf("> %d is retired, though a crashed peer needs its word\n", n) } \
  :: d_step { !ended[n] && seen[n] < view -> seen[n]++; printf("> %d sees view %d\n", n, seen[n]) } \
  :: d_step { retiredIn[n] == 0 && reported[n] < seen[n] -> reported[n] = seen[n]; printf("> %d reports\n", n) } \
  :: d_step { retiredIn[n] > 0 && !ended[n] -> \
       ended[n] = true; seen[n] = 0; reported[n] = view; printf("> %d is confirmed to have stopped\n", n) }

init {
  do
  node(0) node(1) node(2)
#if NODES > 3
  node(3)
#endif
#if NODES > 4
  node(4)
#endif
  :: d_step { needsRetiredDisk && view < VIEWS && (!recovered || BREAK == VOUCH_AFTER_RECOVERY) ->
       view++; lossView = view; needsRetiredDisk = false; publish(); printf("> the operator vouches\n") }
  :: d_step { lostIn[view] && !recovered ->
#if BREAK == FOLLOWERS_TELL_EACH_OTHER
#define isBefore(n) (reported[n] <= i && !showsRetired(i, n))
       search(lossView, isBefore(j) && (FACTOR > 1 || isBefore(0)));
#else
       search(FACTOR, mayServe(i) && mayServe(j) && deal(reported, i, j));
#endif
       recovered = !found; printf("> a recovery is asked for\n") }
  :: d_step { recovered -> search(FACTOR, serves(i) && serves(j) && deal(seen, i, j)); assert(!found) }
  od
}
