/*
 * What a starting node has heard, held against a vouch of cluster version 3 (ThirdVersionVouches). A stream's last event is on B and C alone when all
 * three members stop. B returns on its true disk or on an old copy, and the operator may vouch for it. C has saved how far it heard B come.
 * Repair may replace C. B may be retired, also by force once C has been refused and its copy saved. The stream then waits for a recovery.
 *
 * C must not boot into a stream that has gone on without the event. A false vouch must be exposed once C has asked to start.
 * A true one must stop nobody. Once C has booted beside the exposed node, it must be able to restart.
 */
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef VOUCHES
#define VOUCHES 2
#endif
#ifndef A_KNOWS
#define A_KNOWS 0 /* A has heard as much of B as C has, so it elects nobody with an old B. */
#endif
/* Each of these lifts an assumption of the rule. */
#ifndef EARLY_RETIREMENT
#define EARLY_RETIREMENT 0 /* B may be retired before C first asks to start. */
#endif
#ifndef UNHEARD
#define UNHEARD 0 /* A may serve with B though it has been cut off from the registry since before B's boot. */
#endif

#define HEARD_IS_IGNORED 1
#define ONLY_STOPS_THE_OLD_DISK 2
#define ONLY_REFUSES_THE_START 3
#define JUDGES_THE_LATEST_START 4
#define FORGETS_A_STARTING_DISK 5
#define EQUAL_POSITION_EXPOSES 6
#define COUNTS_FROM_THE_LATEST_BOOT 7
#define KEEPS_ONE_VOUCH 8
#define JUDGES_EVERY_RESTART 9
#define LEFT_COPY_IS_IGNORED 10
#define ANY_RETIREMENT_ADMITS 11
#define COUNTS_A_CONTRADICTOR 12
#define VOUCH_COVERS_A_REFUSED_PEER 13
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
bit isOld, elected, vouchWasUsed, cAsked, cBooted;
#define goneOn (elected && isOld)

/* The registry's rows. Of B's vouches only that for the end of boot 1 matters, and a boot of 0 stands for none. */
typedef Watermark { byte ofBoot; byte at }
Watermark unproven, vouchedFor;
bit proven[2], whole[2], askerVouched[2], exposed, retired, cIsReplaced, cWasRefused, aContradicted, forced;
/* Whether the registry has heard A since B's latest boot, and since the one that was vouched for. */
bit heardSinceBoot, heardSinceVouchedBoot;

#define contradicts \
  (!retired && vouchedFor.ofBoot == 1 && (TRUE_END > vouchedFor.at || BREAK == EQUAL_POSITION_EXPOSES) && BREAK != HEARD_IS_IGNORED)
/* B always passes the test, so the majority hangs on A. */
#define majorityHasRun (BREAK == COUNTS_FROM_THE_LATEST_BOOT -> heardSinceBoot : heardSinceVouchedBoot)
#define mayHaveGoneOn (cIsReplaced -> BREAK != LEFT_COPY_IS_IGNORED : majorityHasRun && (!aContradicted || BREAK == COUNTS_A_CONTRADICTOR))
#define admittedSinceExposure (cBooted && exposed && BREAK != JUDGES_EVERY_RESTART)

inline standIn(n) {
  proven[n] = true; vouchWasUsed = vouchWasUsed || n == B;
  if
  :: n == B && (vouchedFor.ofBoot == 0 || BREAK == KEEPS_ONE_VOUCH) ->
       vouchedFor.ofBoot = unproven.ofBoot; vouchedFor.at = unproven.at; heardSinceVouchedBoot = heardSinceBoot
  :: else
  fi
}

inline hearA() { heardSinceBoot = true; heardSinceVouchedBoot = true }

inline issueBoot(n) {
  if
  :: n == B ->
       if
       :: unproven.ofBoot == 0 || proven[B] || BREAK == JUDGES_THE_LATEST_START -> unproven.ofBoot = boot; unproven.at = position
       :: else
       fi;
       boot++; position++; heardSinceBoot = false
  :: else -> hearA(); aContradicted = aContradicted || (A_KNOWS && contradicts); exposed = exposed || aContradicted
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

#define mayRestart(n) (phase[n] == RUNNING && restarts < RESTARTS)

#define member(n) \
  :: d_step { phase[n] == STOPPED -> phase[n] = STARTING; printf("> %c asks to start\n", 'A' + n) } \
  :: d_step { phase[n] == STARTING && !(n == B && (exposed || retired)) -> issueBoot(n); printf("> %c boots\n", 'A' + n) } \
  :: d_step { mayRestart(n) -> restarts++; phase[n] = STOPPED; whole[n] = false; printf("> %c loses power\n", 'A' + n) } \
  :: d_step { mayRestart(n) -> restarts++; phase[n] = STOPPED; whole[n] = true; printf("> %c's process ends\n", 'A' + n) }

init {
  if :: isOld = true; printf("> B's disk is an old copy\n") :: skip fi;
  if :: whole[A] = true; printf("> A had stopped cleanly\n") :: skip fi;
  position = TRUE_END - isOld; proven[A] = true; proven[B] = true;
  do
  member(A) member(B)
  :: d_step { phase[A] == RUNNING && !heardSinceBoot -> hearA(); printf("> A's heartbeat arrives\n") }
  :: d_step { vouches < VOUCHES -> vouches++; cover(A); cover(B); printf("> the operator vouches\n") }
  :: d_step { phase[A] == RUNNING && phase[B] == RUNNING && proven[A] && proven[B] && !elected && !cAsked && !(A_KNOWS && isOld) && (heardSinceBoot || UNHEARD) ->
       elected = true; printf("> A and B elect a leader\n") }
  :: d_step { elected && !cBooted && !cIsReplaced -> cIsReplaced = true; printf("> repair replaces C\n") }
  :: d_step { !retired && (cAsked || EARLY_RETIREMENT) && (!cWasRefused || BREAK == ANY_RETIREMENT_ADMITS) ->
       retired = true; printf("> B is retired\n") }
  :: d_step { !retired && cWasRefused -> retired = true; forced = true; printf("> B is retired by force, and C boots to wait for it\n") }
  :: d_step { forced && !cIsReplaced && BREAK == VOUCH_COVERS_A_REFUSED_PEER -> printf("> a vouch ends that wait\n"); assert(!goneOn) }
  :: d_step { !forced && (!cBooted || exposed) ->
       cAsked = true;
       if
       :: contradicts && mayHaveGoneOn && !admittedSinceExposure && BREAK != ONLY_STOPS_THE_OLD_DISK ->
            cWasRefused = true; printf("> C is refused\n"); assert(isOld && !cBooted && !aContradicted)
       :: else -> cBooted = true; printf("> C boots\n"); assert(!goneOn)
       fi;
       exposed = exposed || (contradicts && BREAK != ONLY_REFUSES_THE_START); assert(retired || exposed == (isOld && vouchWasUsed)) }
  od
}
