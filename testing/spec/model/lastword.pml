/*
 * What shows that a directory is a retired node's last (RetiredDisks.lastWord, and LastDisks in the command line). A lone owner is retired by
 * force at any time, and may run on. Its witnesses may restart or lose their files. A recovery is given a copy of its disk from any time.
 *
 * A copy that passes must, with the events that the witnesses hold, have all that the owner ever acknowledges.
 */
#ifndef PANEL
#define PANEL 2
#endif
#define NEEDED ((PANEL + 1) / 2)
#ifndef EVENTS
#define EVENTS 1
#endif
/* How often a witness restarts: on its true disk, without its file, and on an old copy that nothing exposes. */
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef HARMED
#define HARMED 1
#endif
#ifndef OLD
#define OLD 0
#endif

#define HEARTBEAT_SHOWS_THE_END 1
#define POSITION_IS_IGNORED 2
#define WITNESSES_DROP_EVENTS 3
#define TESTIFIES_WHILE_OPEN 4
#define LOST_FILE_AGREES 5
#define RESTARTED_WITNESS_SUFFICES 6
#define EARLIER_TESTIMONY_COUNTS 7
#define RESTART_REOPENS 8
#ifndef BREAK
#define BREAK 0
#endif

#define max(a, b) ((a) > (b) -> (a) : (b))
/* Sets of witnesses. */
#define ALL ((1 << PANEL) - 1)
#define has(set, w) (((set) >> (w)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2))

/* The owner. Each event takes one position. Its last statement may arrive at any time. */
byte written, durable, acknowledged, statedPosition, statedEnd, confirmed[3], reported;
bit ended;
/* A witness has a position, and the events from there up to an end. */
byte position[3], heldEnd[3], refusing, mute;
/* The registry. The panel before this one had testified in full. */
byte witnessedPosition, heard = ALL, restarted, fileless;
bit closed, farewell, retired;

#define NOT_YET 9
byte restarts, harmed, old, recovered = NOT_YET;

#define isAsked(w) (!has(heard, w) && (retired -> !closed && !farewell : closed))
#define doubtful(up) (ALL & (~(up) | (BREAK == RESTARTED_WITNESS_SUFFICES -> 0 : restarted)))
#define suffice(up) (size(doubtful(up)) < NEEDED || (size(ALL & ~(up)) < NEEDED && (ALL & ~(up) & ~fileless) == 0))
#define isWitnessed(e) ((confirmed[0] >= e) + (confirmed[1] >= e) + (confirmed[2] >= e) >= NEEDED || reported >= e)

inline testify(w) {
  refusing = refusing | (BREAK != TESTIFIES_WHILE_OPEN) << w; heard = heard | 1 << w;
  witnessedPosition = (BREAK == POSITION_IS_IGNORED && retired -> witnessedPosition : max(witnessedPosition, position[w]))
}

/* A boot names no closing of a retired node, but its view shows the retirement. */
inline restart(w) {
  restarted = restarted | 1 << w;
  if :: isAsked(w) -> testify(w) :: else fi;
  if :: retired -> mute = mute | 1 << w; refusing = (BREAK == RESTART_REOPENS -> refusing & ~mute : refusing | mute) :: else fi
}

inline takeBack(w) {
  if
  :: has(up, w) && BREAK != WITNESSES_DROP_EVENTS && position[w] <= copy -> recovered = max(recovered, heldEnd[w])
  :: else
  fi
}

#define witness(w) \
  :: d_step { !has(refusing, w) && (statedEnd > heldEnd[w] || statedPosition > position[w]) -> \
       position[w] = statedPosition; heldEnd[w] = statedEnd; confirmed[w] = (has(mute, w) -> confirmed[w] : statedEnd); \
       printf("> %d witnesses position %d, with events up to %d\n", w, statedPosition, statedEnd) } \
  :: d_step { isAsked(w) -> testify(w); printf("> %d testifies\n", w) } \
  :: d_step { restarts < RESTARTS -> restarts++; restart(w); printf("> %d restarts\n", w) } \
  :: d_step { harmed < HARMED -> \
       harmed++; position[w] = 0; heldEnd[w] = 0; fileless = fileless | (BREAK != LOST_FILE_AGREES) << w; restart(w); \
       printf("> %d restarts without its file\n", w) } \
  :: d_step { old < OLD -> old++; position[w] = 0; heldEnd[w] = 0; restart(w); printf("> %d restarts on an old copy\n", w) }

init {
  byte up, copy;
  do
  witness(0) witness(1)
#if PANEL > 2
  witness(2)
#endif
  :: d_step { !ended && written < EVENTS -> written++; printf("> the owner writes event %d\n", written) }
  :: d_step { !ended && durable < written -> durable++; printf("> it flushes event %d\n", durable) }
  :: d_step { !ended -> statedPosition = durable; statedEnd = written }
  :: d_step { !ended && acknowledged < durable && isWitnessed(acknowledged + 1) ->
       acknowledged++; printf("> it acknowledges event %d\n", acknowledged); assert(acknowledged <= recovered) }
  :: d_step { !ended && !retired && durable == written ->
       witnessedPosition = durable; reported = durable; restarted = 0; fileless = 0; printf("> its heartbeat arrives\n") }
  :: d_step { !ended && !retired && durable == written ->
       witnessedPosition = durable; ended = true; farewell = true; printf("> it says farewell\n") }
  :: d_step { !ended && !retired -> ended = true; closed = true; heard = 0; printf("> it crashes, and a start that gets no boot closes its panel\n") }
  :: d_step { !retired -> retired = true; heard = (closed || BREAK == EARLIER_TESTIMONY_COUNTS -> heard : 0); printf("> it is retired\n") }
  /* Any witness may be down. None restarts between the registry's answer and its own. */
  :: atomic { retired && recovered == NOT_YET ->
       select (up : 0 .. ALL); select (copy : 0 .. durable); up = (farewell -> 0 : up & heard & ~fileless);
       if
       :: copy >= witnessedPosition && (farewell || suffice(up) || BREAK == HEARTBEAT_SHOWS_THE_END) ->
            recovered = copy; takeBack(0); takeBack(1); takeBack(2);
            printf("> a copy with %d events passes, and gives %d\n", copy, recovered); assert(acknowledged <= recovered)
       :: else
       fi;
       up = 0; copy = 0 }
  od
}
