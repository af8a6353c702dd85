/*
 * The factor that one stream is owed (Waves.withOwedFactor and Waves.overrules). The stream begins at factor 3. A wave to any factor may be
 * started, paused, resumed and cancelled, and may stay a contender for ever. Exclusions take members at any moment.
 *
 * Whenever neither the wave nor repair can move the stream, it has its old factor or the wave's.
 */
#define OPEN_WAVE_REPLACES_IT 1
#define WAVE_OVERRULES_REPAIR 2
#ifndef BREAK
#define BREAK 0
#endif

#define OLD 3
mtype = { none, running, paused, cancelled, done };

mtype wave = none;
byte factor = OLD, owed, goal;

#define isOpen (wave == running || wave == paused)
#define waveMayMove (wave == running && factor != goal)
#define repairMayMove (owed != 0 && (BREAK != WAVE_OVERRULES_REPAIR || wave == none || owed == goal))

/* What the registry does to the row at each change of the record, and as the wave counts it. */
inline decide() {
  if
  :: owed != 0 && (wave == done || (isOpen && (factor == goal || BREAK == OPEN_WAVE_REPLACES_IT))) -> owed = goal
  :: else
  fi;
  owed = (owed > factor -> owed : 0)
}

#define starts(f) :: d_step { wave == none -> wave = running; goal = f; decide(); printf("> a wave to factor %d\n", f) }

init {
  do
  starts(1) starts(2) starts(3) starts(4) starts(5)
  :: d_step { isOpen -> wave = (wave == running -> paused : running); printf("> the wave is %e\n", wave) }
  :: d_step { isOpen -> wave = cancelled; printf("> the wave is cancelled\n") }
  :: d_step { wave == running && factor == goal -> wave = done; printf("> the wave is done\n") }
  :: d_step { factor > 2 -> owed = (owed > factor -> owed : factor); factor--; decide(); printf("> an exclusion leaves %d\n", factor) }
  :: d_step { waveMayMove -> factor = goal; decide(); printf("> the wave moves it\n") }
  :: d_step { repairMayMove -> factor = owed; decide(); printf("> repair grows it to %d\n", factor) }
  :: d_step { !waveMayMove && !repairMayMove -> assert(factor == goal || (factor == OLD && wave != done)) }
  od
}
