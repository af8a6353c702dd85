/*
 * The proof of a registry member's floor (MemberRejoin.prove). Each of three members has two machines, each with a directory and with
 * shared memory of its own, and may start on either. Raft is reduced to the number of entries that a directory holds.
 *
 * Any two members that take part must hold all that was committed between them. Not all three are on old copies at once.
 */
#ifndef CLAIMS
#define CLAIMS 2
#endif
#ifndef MOVES
#define MOVES 4
#endif
#ifndef REBOOTS
#define REBOOTS 0
#endif

#define ANY_KEPT_FLOOR_PROVES 1
#define RESTARTED_MEMBER_CONFIRMS 2
#ifndef BREAK
#define BREAK 0
#endif

#define DOWN 0
#define WAITING 1
#define RUNNING 2

/* The claim that a machine has noted for its own member is the one that the floor is kept with. */
typedef Machine { bit log; byte claim[3] }
Machine machine[6];
byte phase[3], moves, reboots, lastClaim = 1;
bit moved[3], committed;
hidden byte i, j;

#define on(m) machine[2 * (m) + moved[m]]

#define confirms(o, m) \
  (phase[o] != DOWN && (on(o).claim[m] == on(m).claim[m] || BREAK == ANY_KEPT_FLOOR_PROVES) && \
   (phase[o] == RUNNING || BREAK == RESTARTED_MEMBER_CONFIRMS))

/* It catches up with all that answer, tells them its claim, and learns those of the members that take part. */
inline takePart(m) {
  phase[m] = RUNNING;
  for (i : 0 .. 2) {
    if
    :: phase[i] != DOWN ->
       on(m).log = on(m).log || on(i).log;
       on(i).claim[m] = on(m).claim[m];
       on(m).claim[i] = (phase[i] == RUNNING -> on(i).claim[i] : on(m).claim[i])
    :: else
    fi
  }
  printf("> %d takes part with claim %d\n", m, on(m).claim[m])
}

#define member(m, a, b) \
  :: d_step { phase[m] != DOWN -> phase[m] = DOWN; printf("> %d stops\n", m) } \
  :: d_step { phase[m] == DOWN && moves < MOVES -> moves++; moved[m] = !moved[m]; printf("> %d changes machines\n", m) } \
  :: d_step { phase[m] == DOWN && reboots < REBOOTS -> \
       reboots++; on(m).claim[0] = 0; on(m).claim[1] = 0; on(m).claim[2] = 0; printf("> %d reboots\n", m) } \
  :: d_step { phase[m] == DOWN -> phase[m] = WAITING; printf("> %d starts\n", m) } \
  :: d_step { phase[m] == WAITING && on(m).claim[m] != 0 && (confirms(a, m) || confirms(b, m)) -> takePart(m) } \
  :: d_step { phase[m] == WAITING && phase[a] != DOWN && phase[b] != DOWN && lastClaim <= CLAIMS && \
              (on(m).log || on(a).log || on(b).log) == committed -> \
       lastClaim++; on(m).claim[m] = lastClaim; takePart(m) } \
  :: d_step { phase[a] == RUNNING && phase[b] == RUNNING -> \
       printf("> %d and %d commit\n", a, b); assert((on(a).log || on(b).log) == committed); \
       committed = true; on(a).log = true; on(b).log = true }

init {
  d_step {
    for (i : 0 .. 2) {
      phase[i] = RUNNING;
      for (j : 0 .. 2) { on(i).claim[j] = 1 }
    }
    skip
  }
  do
  member(0, 1, 2) member(1, 0, 2) member(2, 0, 1)
  od
}
