/*
 * A plain truncation whose proposer has died, and stays away (RetentionProposals.heardOf). Its request may reach the registry at any time,
 * or never. Its notice has reached at least one of the other two members, which may restart, and whose answers may be lost.
 *
 * Once neither has a doubt, what their rounds show must be what the registry has, and the request must no longer be able to change that.
 */
/* This lifts an assumption of the rule. */
#ifndef UNTOLD
#define UNTOLD 0 /* Both notices may be lost, or not be flushed. */
#endif

#define LOOKUP_ENDS_DOUBT 1
#define DOUBT_IS_NOT_JOURNALLED 2
#define ASKING_ENDS_DOUBT 3
#ifndef BREAK
#define BREAK 0
#endif

/* Each bit says whether the record is that of the next epoch. */
bit changed, learnt[2];
bit truncated, inDoubt[2];

/* A round needs both members, and carries the later record. */
#define showsEvents (!(truncated && (learnt[0] || learnt[1])))

#define member(n) \
  :: d_step { inDoubt[n] && BREAK != LOOKUP_ENDS_DOUBT -> \
       changed = true; inDoubt[n] = BREAK != ASKING_ENDS_DOUBT; printf("> %d asks for a change to the same retention\n", n) } \
  :: d_step { changed || BREAK == LOOKUP_ENDS_DOUBT -> learnt[n] = changed; inDoubt[n] = false; printf("> %d learns the record\n", n) } \
  :: d_step { inDoubt[n] = inDoubt[n] && BREAK != DOUBT_IS_NOT_JOURNALLED; printf("> %d restarts\n", n) }

init {
  if
  :: inDoubt[0] = true
  :: inDoubt[0] = true; inDoubt[1] = true
  :: UNTOLD
  fi;
  do
  member(0) member(1)
  :: d_step { !changed -> changed = true; truncated = true; printf("> the truncation reaches the registry\n") }
  :: assert(inDoubt[0] || inDoubt[1] || showsEvents == !truncated)
  od
}
