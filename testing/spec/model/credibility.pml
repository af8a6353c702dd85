/*
 * Whose testimony counts (Testimonies.counted). An owner has started on an old copy. Its one witness may restart, on its true disk or on an
 * old copy, and has a witness of its own, which knows how far the true disk came and may be away for any time.
 *
 * The owner must never be admitted. It must be exposed once the witness's true disk has testified.
 */
#define ANY_WITNESS_COUNTS 1
#define COUNTS_UNTIL_EXPOSED 2
#define WORD_OUTLIVES_ITS_DISK 3
#ifndef BREAK
#define BREAK 0
#endif

/* Of the witness. */
bit restarted, onOldCopy, ownWitnessHeard;
/* Of the owner. */
bit testified, exposed;

#define isKnownOld (ownWitnessHeard && onOldCopy)
#define isCredible (!isKnownOld && (ownWitnessHeard || BREAK == COUNTS_UNTIL_EXPOSED))
#define counts (testified && (!restarted || isCredible || BREAK == ANY_WITNESS_COUNTS))

inline restart(old) {
  restarted = true; onOldCopy = old; testified = testified && BREAK == WORD_OUTLIVES_ITS_DISK;
  printf("> the witness restarts, on an old copy: %d\n", old)
}

init {
  do
  :: d_step { restart(false) }
  :: d_step { !ownWitnessHeard -> restart(true) }
  :: d_step { restarted && !ownWitnessHeard -> ownWitnessHeard = true; printf("> its own witness testifies\n") }
  :: d_step { !testified && !isKnownOld -> testified = true; exposed = exposed || !onOldCopy; printf("> the witness testifies\n") }
  :: assert(exposed || !counts)
  od
}
