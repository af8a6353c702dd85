/*
 * A node in a crash loop (Restarts). Its processes run, and stay down, for any times. Time passes in steps, and a steady run is as long
 * as the grace period.
 *
 * A node that has had no steady run for long must be overdue, and so be replaced. One that runs after fewer than three crashes must not.
 */
#define GRACE 3
#define LOOP_CRASHES 3
#define LONG (2 * GRACE * (LOOP_CRASHES + 1))

#define ONLY_SILENCE_COUNTS 1
#define STEADY_RUN_FORGIVES_NOTHING 2
#ifndef BREAK
#define BREAK 0
#endif

#define advance(time, limit) time = (time < limit -> time + 1 : limit)

bit up = true, isLoop;
/* The registry's. */
byte ranFor = GRACE, downFor, crashes, sinceFirstBoot;
/* The truth, since the last steady run. The time also begins again once the node is overdue by its silence. */
byte unsteadyFor, starts;

#define isOverdue (downFor == GRACE || (isLoop && BREAK != ONLY_SILENCE_COUNTS))

init {
  do
  :: d_step {
       advance(unsteadyFor, LONG); advance(sinceFirstBoot, GRACE);
       if :: up -> advance(ranFor, GRACE) :: else -> advance(downFor, GRACE) fi;
       if
       :: up && ranFor == GRACE ->
          unsteadyFor = 0; starts = 0; isLoop = false; crashes = (BREAK == STEADY_RUN_FORGIVES_NOTHING -> crashes : 0)
       :: downFor == GRACE -> unsteadyFor = 0
       :: else
       fi;
       printf("> time passes\n") }
  :: d_step { up -> up = false; printf("> it crashes\n") }
  :: d_step { downFor > 0 ->
       if
       :: ranFor < GRACE -> advance(crashes, LOOP_CRASHES); isLoop = crashes == LOOP_CRASHES && sinceFirstBoot == GRACE
       :: else -> sinceFirstBoot = 0
       fi;
       advance(starts, LOOP_CRASHES); up = true; ranFor = 0; downFor = 0; printf("> it boots\n") }
  :: assert(unsteadyFor < LONG || isOverdue)
  :: assert(!up || starts == LOOP_CRASHES || !isOverdue)
  od
}
