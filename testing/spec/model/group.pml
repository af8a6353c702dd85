/*
 * The life of one group of the feed: its record, its two leases, up to three workers that start at any time, and a deletion. Reads and
 * appends are separate steps, an append names the position that was read, and any process can die between two steps.
 *
 * Checked:
 *   no skip    A worker's checkpoint is never beyond what its own incarnation has handled since it was made.
 *   not anew   A group is made a second time only after a deletion has changed the record.
 *   same       A worker that names an incarnation works for no other.
 *   no theft   Nobody writes to a lease of the live group in the name of another incarnation, or clears it.
 *
 * Not modelled: owners and their handover, timers, and workers of 0.4.0. The news is one counter for both partitions. feed.pml has the rest.
 */
#ifndef DELETIONS
#define DELETIONS 1
#endif
#ifndef WORKERS
#define WORKERS 2
#endif
#ifndef NAMED        /* The incarnation that the second worker names, or 0. */
#define NAMED 0
#endif
#ifndef LOSSES       /* A lease's event expires, or is recovered empty. */
#define LOSSES 0
#endif

/* The rules. BREAK=NAME leaves one out, which must break a promise. */
#define RULE(name) (BREAK != name)
#ifndef BREAK
#define BREAK 0
#endif
#define RECORD_FIRST     1  /* A deletion changes the record before any lease. */
#define READS_AGAIN      2  /* Who is to change leases reads the record again after them. */
#define CHECKS_THE_MARK  3  /* A worker ends at a checkpoint of another incarnation. */
#define MISSING_IS_LOST  4  /* A live group's lease without a checkpoint is not begun anew. */
#define NAMES_ITS_GROUP  5  /* A worker that continues another never creates a group. */

#define CREATING 1
#define LIVE 2
#define DELETING 3
#define DELETED 0

byte state = DELETED, incarnation, recordEnd;
byte mark[2], cursor[2], leaseEnd[2];   /* A mark of 0 is a lease with no checkpoint. */
byte news, handled[2];                  /* What the live group has handled, or was never owed. */
byte made, deleted, losses;

#define isLive(i) (state == LIVE && incarnation == (i))

inline change(next) {
  state = next; recordEnd++; seenState = state; seenEnd = recordEnd
}

inline forget() {
  d_step { seenState = 0; seen = 0; seenEnd = 0; marks[0] = 0; marks[1] = 0; ends[0] = 0; ends[1] = 0 }
}

inline readRecord() {
  d_step { seenState = state; seen = incarnation; seenEnd = recordEnd }
}

inline readLease(p) {
  d_step { marks[p] = mark[p]; ends[p] = leaseEnd[p] }
}

inline readLeases() {
  d_step { marks[0] = mark[0]; ends[0] = leaseEnd[0]; marks[1] = mark[1]; ends[1] = leaseEnd[1] }
  (recordEnd == seenEnd || !RULE(READS_AGAIN))
}

/* A process whose append is refused goes no further. Its next attempt is the same as another process's first. */
inline writeLease(p, newMark, newCursor) {
  d_step {
    leaseEnd[p] == ends[p] ->
    assert(state != LIVE || newMark == incarnation || !RULE(RECORD_FIRST));   /* no theft */
    mark[p] = newMark; cursor[p] = newCursor; leaseEnd[p]++
  }
}

inline clear(p) {
  if
  :: marks[p] != 0 -> writeLease(p, 0, 0)
  :: else
  fi
}

inline fill(p) {
  if
  :: marks[p] != seen -> writeLease(p, seen, news)
  :: else
  fi
}

inline work(p) {
  readLease(p);
  if
  :: marks[p] == seen || (marks[p] != 0 && !RULE(CHECKS_THE_MARK)) -> writeLease(p, seen, cursor[p])
  :: marks[p] == 0 && !RULE(MISSING_IS_LOST) -> writeLease(p, seen, news)
  fi;
  assert(!isLive(seen) || mark[p] != seen || cursor[p] <= handled[p])   /* no skip */
}

proctype worker(byte named) {
  byte seenState, seen, seenEnd, marks[2], ends[2];
  readRecord();
  (named == 0 || (seenState == LIVE && seen == named) || !RULE(NAMES_ITS_GROUP));
  if
  :: seenState == LIVE
  :: else ->
     readLeases();
     if
     :: seenState == DELETING -> clear(0); clear(1); d_step { recordEnd == seenEnd -> change(DELETED) }; readLeases()
     :: else
     fi;
     if
     :: seenState == DELETED ->
        d_step {
          recordEnd == seenEnd -> made++; incarnation = made; seen = made; change(CREATING);
          assert(made <= deleted + 1)   /* not anew */
        }
     :: else
     fi;
     fill(0); fill(1);
     d_step { recordEnd == seenEnd -> change(LIVE); handled[0] = news; handled[1] = news }
  fi;
  assert(named == 0 || seen == named);   /* same */
  work(0);
  forget()
}

proctype deleter() {
  byte seenState, seen, seenEnd, marks[2], ends[2];
  readRecord();
  readLeases();
  if
  :: RULE(RECORD_FIRST) -> d_step { recordEnd == seenEnd && seenState != DELETED -> deleted++; change(DELETING) }
  :: else
  fi;
  clear(0);
  assert(state != LIVE || mark[0] != 0 || losses > 0);   /* A deletion that dies here has left the group whole or gone. */
  clear(1);
  d_step { recordEnd == seenEnd -> change(DELETED) };
  forget()
}

init {
  atomic {
    run worker(0); run worker(NAMED);
#if WORKERS > 2
    run worker(0);
#endif
    if
    :: DELETIONS > 0 -> run deleter()
    :: else
    fi
  }
  do
  :: d_step { news < 1 && state == LIVE -> news++ }
  :: d_step { losses < LOSSES && state == LIVE -> losses++; mark[0] = 0 }
  od
}
