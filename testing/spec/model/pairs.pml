/*
 * A retired node's last word on a replicated stream (LastWord.coversReplicated and unprovenPeers, CopyFinder.hasAllAcknowledged). A and B
 * have acknowledged an event since their last heartbeats. A may restart on an old copy, and each may be retired by force, with no consent to loss.
 *
 * If a recovery counts A, or a directory of it, as having forgotten nothing, that has the event.
 */
#define NO_FAREWELL_IS_NEEDED 1
#define UNPROVEN_FAREWELL_COUNTS 2
#define RETIREMENT_PROVES_PEERS 3
#define PARTNERS_ARE_NOT_NOTED 4
#define OWN_RETIREMENT_PROVES 5
#ifndef BREAK
#define BREAK 0
#endif

bit runs = true, hasEvent = true, compared = true;
/* A's row. */
bit up = true, reportedEvent, proven = true, farewell, retired, parting;
/* B's row. */
bit peerIsRetired, leftUnproven, unvouched;

#define coversReplicated ((farewell || BREAK == NO_FAREWELL_IS_NEEDED) && (proven || BREAK == UNPROVEN_FAREWELL_COUNTS))

inline report() { reportedEvent = hasEvent; proven = compared; parting = false }

inline start() {
  runs = true; up = true; compared = proven && farewell; proven = compared;
  unvouched = unvouched || (parting && !farewell); parting = false; farewell = false
}

init {
  do
  :: d_step { runs && !retired -> report(); up = true; printf("> A's heartbeat arrives\n") }
  :: d_step { runs && !retired -> report(); runs = false; up = false; farewell = true; printf("> A says farewell\n") }
  :: d_step { runs -> runs = false; printf("> A crashes\n") }
  :: d_step { up -> up = false; printf("> A is marked as down\n") }
  :: d_step { !runs && !retired -> start(); printf("> A starts\n") }
  :: d_step { !runs && !retired && !reportedEvent -> hasEvent = false; start(); printf("> A starts on an old copy\n") }
  :: d_step { runs && !compared && !peerIsRetired -> compared = true; hasEvent = true; printf("> B proves A\n") }
  :: d_step { runs && !compared && peerIsRetired -> compared = true; printf("> A stops waiting for B\n") }
  :: d_step { !peerIsRetired ->
       peerIsRetired = true; parting = up && !retired && BREAK != PARTNERS_ARE_NOT_NOTED;
       leftUnproven = !retired && (!proven || (!up && !farewell)) && BREAK != RETIREMENT_PROVES_PEERS; printf("> B is retired\n") }
  :: d_step { !retired ->
       retired = true; leftUnproven = leftUnproven || (unvouched && BREAK != OWN_RETIREMENT_PROVES); printf("> A is retired\n") }
  /* The oldest directory that passes for a retired A has just what was reported. */
  :: assert(leftUnproven || (retired -> !coversReplicated || reportedEvent : !proven || unvouched || hasEvent))
  od
}
