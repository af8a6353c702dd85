/*
 * A node that is put back together with its memory, and that only the registry has heard (NodeRegistration.hasForgottenAnswers, and
 * RollbackDetector.mayTake). Its journal is idle, or has come as far again. Any heartbeat or answer may be lost, repeated or overtaken.
 *
 * A node that has forgotten an answer which it had echoed must take no other. A node that was not put back must never be stopped.
 */
#ifndef BEATS
#define BEATS 4
#endif

#define ONLY_NUMBERS_COUNT 1
#define VERDICT_IS_NOT_KEPT 2
#define LATE_HEARTBEAT_COUNTS 3
#define BOOT_COUNTS_AS_ANSWER 4
#define SAME_NUMBER_PASSES 5
#define OVERTAKEN_ANSWER_IS_TAKEN 6
#ifndef BREAK
#define BREAK 0
#endif

#define PUT_BACK 99
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The node starts with the position that its directory had saved, which is older than that of its boot. */
byte sent, seen, savedSent, savedSeen;
byte position = 1, reported = 1, sequence;
bit answered;

typedef Slot { byte number; byte echo; bit isAnswer; byte heardBeat }
Slot slot[2];
bit hasSnapshot, putBack, forgotten, stopped, verdict;

inline clear(s) { slot[s].number = 0; slot[s].echo = 0; slot[s].isAnswer = false; slot[s].heardBeat = 0 }

#define hasForgottenAnswers(s) \
  (BREAK != ONLY_NUMBERS_COUNT && (answered || BREAK == BOOT_COUNTS_AS_ANSWER) \
   && (slot[s].number >= sequence + (BREAK == SAME_NUMBER_PASSES) || BREAK == LATE_HEARTBEAT_COUNTS) && slot[s].echo < reported)

inline heartbeat(s) {
  position++; verdict = hasForgottenAnswers(s);
  sequence = (verdict && BREAK != VERDICT_IS_NOT_KEPT -> PUT_BACK : sequence);
  if
  :: slot[s].number >= sequence ->
       sequence = slot[s].number; answered = answered || slot[s].echo > reported; reported = max(reported, slot[s].echo)
  :: else
  fi;
  slot[s].isAnswer = true; slot[s].echo = position; slot[s].heardBeat = (verdict -> PUT_BACK : sequence); verdict = false
}

#define mayTake(s) (!stopped && (slot[s].heardBeat <= slot[s].number || BREAK == OVERTAKEN_ANSWER_IS_TAKEN))

#define exchange(s) \
  :: d_step { !stopped && slot[s].number == 0 && sent < BEATS -> \
       sent++; slot[s].number = sent; slot[s].echo = seen; printf("> heartbeat %d is sent, and echoes %d\n", sent, seen) } \
  :: d_step { slot[s].number == 0 && slot[1 - s].number > 0 && !slot[1 - s].isAnswer && position <= BEATS -> \
       slot[s].number = slot[1 - s].number; slot[s].echo = slot[1 - s].echo } \
  :: d_step { slot[s].number > 0 && !slot[s].isAnswer -> heartbeat(s); printf("> heartbeat %d arrives\n", slot[s].number) } \
  :: d_step { !stopped && slot[s].isAnswer -> \
       stopped = slot[s].heardBeat > sent; \
       printf("> the answer to %d arrives, with position %d. The node stops: %d\n", slot[s].number, slot[s].echo, stopped); \
       assert(putBack || !stopped); \
       if :: mayTake(s) -> assert(!forgotten); seen = max(seen, slot[s].echo) :: else fi; \
       clear(s) } \
  :: d_step { slot[s].number > 0 -> clear(s) }

init {
  do
  exchange(0) exchange(1)
  :: d_step { !hasSnapshot -> hasSnapshot = true; savedSent = sent; savedSeen = seen; printf("> a snapshot is taken\n") }
  /* No connection outlasts that. */
  :: d_step { hasSnapshot && !putBack ->
       putBack = true; forgotten = answered && reported > savedSeen; clear(0); clear(1);
       sent = savedSent; seen = savedSeen; printf("> the node is put back\n") }
  od
}
