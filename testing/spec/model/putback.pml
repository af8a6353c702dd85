/*
 * Two members of the registry, of which one is put back together with its memory while both run. The rules are those of
 * MemberRollbackDetector, for the messages that one sends to the other. Any message or receipt may be lost or overtaken.
 *
 * Once either has forgotten an exchange that the other knows to be complete, no new message may reach Raft.
 */
#ifndef MESSAGES
#define MESSAGES 4
#endif

#define COUNTS_ONLY_WHAT_IS_SENT 1
#define CALLEE_UNCHECKED 2
#ifndef BREAK
#define BREAK 0
#endif

#define max(a, b) ((a) > (b) -> (a) : (b))

typedef Count { byte number; byte answered }
Count caller, callee, snapshot;
typedef Slot { byte number; byte answered; bit isReceipt; bit afterLoss; Count receipt }
Slot slot[2];

#define CALLER 1
#define CALLEE 2
byte snapshotOf;
bit putBack, forgotten, stopped;

inline clear(s) {
  slot[s].number = 0; slot[s].answered = 0; slot[s].isReceipt = false; slot[s].afterLoss = false;
  slot[s].receipt.number = 0; slot[s].receipt.answered = 0
}

#define isFresh(s) (slot[s].number > callee.number && (slot[s].answered >= callee.answered || BREAK == COUNTS_ONLY_WHAT_IS_SENT))
#define exposesCallee(s) (slot[s].answered > callee.number && BREAK != CALLEE_UNCHECKED)
#define exposesCaller(s) \
  (slot[s].receipt.number > caller.number || (slot[s].receipt.answered > caller.answered && BREAK != COUNTS_ONLY_WHAT_IS_SENT))

#define exchange(s) \
  :: d_step { !stopped && slot[s].number == 0 && caller.number < MESSAGES -> \
       caller.number++; slot[s].number = caller.number; slot[s].answered = caller.answered; slot[s].afterLoss = forgotten; \
       printf("> message %d is sent\n", caller.number) } \
  :: d_step { !stopped && slot[s].number > 0 && !slot[s].isReceipt -> \
       printf("> message %d arrives\n", slot[s].number); \
       stopped = exposesCallee(s); assert(stopped || !isFresh(s) || !slot[s].afterLoss); \
       callee.number = max(callee.number, slot[s].number); callee.answered = max(callee.answered, slot[s].answered); \
       slot[s].isReceipt = true; slot[s].receipt.number = callee.number; slot[s].receipt.answered = callee.answered } \
  :: d_step { !stopped && slot[s].isReceipt -> \
       printf("> the receipt of %d arrives\n", slot[s].number); \
       stopped = exposesCaller(s); caller.answered = max(caller.answered, slot[s].number); clear(s) } \
  :: d_step { slot[s].number > 0 -> clear(s) }

init {
  do
  exchange(0) exchange(1)
  :: d_step { !snapshotOf -> snapshotOf = CALLER; snapshot.number = caller.number; snapshot.answered = caller.answered }
  :: d_step { !snapshotOf -> snapshotOf = CALLEE; snapshot.number = callee.number; snapshot.answered = callee.answered }
  /* No connection outlasts that. */
  :: d_step { snapshotOf == CALLER && !putBack ->
       putBack = true; forgotten = callee.answered > snapshot.answered; clear(0); clear(1);
       caller.number = snapshot.number; caller.answered = snapshot.answered; printf("> the caller is put back\n") }
  :: d_step { snapshotOf == CALLEE && !putBack ->
       putBack = true; forgotten = caller.answered > snapshot.number; clear(0); clear(1);
       callee.number = snapshot.number; callee.answered = snapshot.answered; printf("> the callee is put back\n") }
  od
}
