/*
 * What a starting node has heard, held against a vouch (DiskVerification.takeHeard). A stream's last event is on B and C alone when all
 * three members stop. B returns on its true disk or on an old copy, and the operator may vouch for it. C has saved how far it heard B come.
 *
 * C must not boot into a stream that has gone on without the event. A false vouch must be exposed once C has asked to start.
 * A true one must stop nobody.
 */
/* Further starts of B before the vouch, and of A at any time. */
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef VOUCHES
#define VOUCHES 2
#endif
/* Whether A had stopped cleanly, and so needs no vouch. */
#ifndef CLEAN
#define CLEAN 0
#endif
/* Each of these lifts an assumption of the rule. */
#ifndef LATE_RESTART
#define LATE_RESTART 0 /* B may also restart after the vouch. */
#endif
#ifndef UNHEARD
#define UNHEARD 0 /* B may serve with A before its next heartbeat, as it does when it is cut off from the registry. */
#endif

#define HEARD_IS_IGNORED 1
#define ONLY_STOPS_THE_OLD_DISK 2
#define ONLY_REFUSES_THE_START 3
#define JUDGES_THE_LATEST_START 4
#define FORGETS_A_STARTING_DISK 5
#define EQUAL_POSITION_EXPOSES 6
#define EARLIER_BOOTS_SERVED_NOTHING 7
#ifndef BREAK
#define BREAK 0
#endif

#define A 0
#define B 1
/* Where B's journal ended in boot 1. The registry knows only of the position before. */
#define TRUE_END 2

#define STOPPED 0
#define STARTING 1
#define RUNNING 2
byte phase[2], boot = 1, position, restarts, vouches;
bit isOld, goneOn, vouchWasUsed, cAsked, cBooted;

/* The registry's rows. Of the watermarks only B's matter, and a boot of 0 stands for null. */
typedef Watermark { byte ofBoot; byte at }
Watermark unproven, vouchedFor;
bit proven[2], whole[2], askerVouched[2], hasVouchedFor[2], exposed;
/* The order of the registry's times: a.heardMillis >= b.bootedMillis, and a.bootedMillis < b.heardMillis. */
bit aHeardSinceBootOfB, bHeardSinceBootOfA;

#define contradicts \
  (vouchedFor.ofBoot == 1 && (TRUE_END > vouchedFor.at || BREAK == EQUAL_POSITION_EXPOSES) && BREAK != HEARD_IS_IGNORED)
/* B always passes the test, so the majority hangs on A. */
#define mayHaveGoneOn (aHeardSinceBootOfB && (bHeardSinceBootOfA || (hasVouchedFor[A] && BREAK != EARLIER_BOOTS_SERVED_NOTHING)))

inline standIn(n) {
  proven[n] = true; hasVouchedFor[n] = true;
  if
  :: n == B -> vouchedFor.ofBoot = unproven.ofBoot; vouchedFor.at = unproven.at; vouchWasUsed = true
  :: else
  fi
}

inline issueBoot(n) {
  if
  :: n == B ->
       if
       :: unproven.ofBoot == 0 || proven[B] || BREAK == JUDGES_THE_LATEST_START -> unproven.ofBoot = boot; unproven.at = position
       :: else
       fi;
       boot++; position++; aHeardSinceBootOfB = false; bHeardSinceBootOfA = true
  :: else -> aHeardSinceBootOfB = true; bHeardSinceBootOfA = false
  fi;
  phase[n] = RUNNING; proven[n] = proven[n] && whole[n];
  if
  :: askerVouched[n] && !proven[n] ->
       standIn(n); vouchedFor.ofBoot = (n == B && BREAK == FORGETS_A_STARTING_DISK -> 0 : vouchedFor.ofBoot)
  :: else
  fi;
  askerVouched[n] = false
}

inline cover(n) {
  askerVouched[n] = phase[n] == STARTING;
  if
  :: phase[n] == RUNNING && !proven[n] -> standIn(n)
  :: else
  fi
}

#define mayRestart(n) (phase[n] == RUNNING && restarts < RESTARTS && (n == A || !vouchWasUsed || LATE_RESTART))

#define member(n) \
  :: d_step { phase[n] == STOPPED -> phase[n] = STARTING; printf("> %c asks to start\n", 'A' + n) } \
  :: d_step { phase[n] == STARTING && !(n == B && exposed) -> issueBoot(n); printf("> %c boots\n", 'A' + n) } \
  :: d_step { mayRestart(n) -> restarts++; phase[n] = STOPPED; whole[n] = false; printf("> %c loses power\n", 'A' + n) } \
  :: d_step { mayRestart(n) -> restarts++; phase[n] = STOPPED; whole[n] = true; printf("> %c's process ends\n", 'A' + n) }

init {
  if :: isOld = true; printf("> B's disk is an old copy\n") :: skip fi;
  position = TRUE_END - isOld; proven[A] = true; proven[B] = true; whole[A] = CLEAN;
  do
  member(A) member(B)
  :: d_step { phase[A] == RUNNING && !aHeardSinceBootOfB -> aHeardSinceBootOfB = true; printf("> A's heartbeat arrives\n") }
  :: d_step { phase[B] == RUNNING && !exposed && !bHeardSinceBootOfA -> bHeardSinceBootOfA = true; printf("> B's heartbeat arrives\n") }
  :: d_step { vouches < VOUCHES -> vouches++; cover(A); cover(B); printf("> the operator vouches\n") }
  :: d_step { phase[A] == RUNNING && phase[B] == RUNNING && proven[A] && proven[B] && !goneOn && !cAsked &&
              aHeardSinceBootOfB && (bHeardSinceBootOfA || UNHEARD) ->
       goneOn = isOld; printf("> A and B elect a leader\n") }
  :: d_step { !cBooted ->
       cAsked = true; exposed = exposed || (contradicts && BREAK != ONLY_REFUSES_THE_START);
       cBooted = !(contradicts && mayHaveGoneOn && BREAK != ONLY_STOPS_THE_OLD_DISK);
       printf("> C asks to start. B is exposed: %d. C boots: %d\n", exposed, cBooted);
       assert(!(cBooted && goneOn));
       assert(exposed == (isOld && vouchWasUsed));
       assert(cBooted || isOld) }
  od
}
