/*
 * A start at another address (DiskVerification.mayDisplaceAServingOriginal). A lone owner and its witnesses may be cut off from the registry
 * for any time, and its panel may be changing. A copy of its disk asks to start, again and again, and every timer may have run out.
 *
 * Once the copy has a boot, the original must find too few witnesses to acknowledge anything new.
 * A start must not wait if its machine or the operator shows that the original has ended.
 */
#ifndef PANEL
#define PANEL 2
#endif
#define NEEDED ((PANEL + 1) / 2)
#ifndef VERSIONS
#define VERSIONS 4
#endif
/* Each of these lifts an assumption of the rule. */
#ifndef SAME_ADDRESS
#define SAME_ADDRESS 0
#endif
#ifndef HARMED
#define HARMED 0 /* How many witnesses serve on though they cannot testify: they have lost their files, or are retired and do not know. */
#endif

#define BOOTS_WITHOUT_WITNESSES 1
#define FORMER_PANEL_IS_IGNORED 2
#define ONE_TESTIMONY_SUFFICES 3
#define EARLIER_TESTIMONY_COUNTS 4
#define WHOLE_DISK_WAITS 5
#ifndef BREAK
#define BREAK 0
#endif

/* Sets of witnesses. The second panel replaces one member of the first. */
#define FIRST ((1 << PANEL) - 1)
#define SECOND (FIRST << 1)
#define has(set, w) (((set) >> (w)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3))

byte version = 1, panel = FIRST, formerPanel, closedPanel, testified, unable;
byte usedVersion = 1, usedPanel = FIRST, obeyed[4];
bit ended, whole, vouched, booted;

#define isOpen(w) (has(usedPanel, w) && obeyed[w] < usedVersion)
#define originalServes (!ended && isOpen(0) + isOpen(1) + isOpen(2) + isOpen(3) >= NEEDED)
#define mayServe(members) (size((members) & ~testified & ~unable) >= NEEDED && (BREAK != ONE_TESTIMONY_SUFFICES || testified == 0))
#define mustWait \
  (BREAK != BOOTS_WITHOUT_WITNESSES && (!whole || BREAK == WHOLE_DISK_WAITS) && !SAME_ADDRESS && !vouched && \
   (mayServe(panel) || (mayServe(formerPanel) && BREAK != FORMER_PANEL_IS_IGNORED)))

#define witness(w) \
  :: d_step { closedPanel == version && has(panel | formerPanel, w) && obeyed[w] < closedPanel -> \
       obeyed[w] = closedPanel; printf("> %d obeys the closing of panel %d\n", w, closedPanel) } \
  :: d_step { closedPanel == version && obeyed[w] > 0 && (obeyed[w] == closedPanel || BREAK == EARLIER_TESTIMONY_COUNTS) && !has(unable, w) -> \
       testified = testified | 1 << w; printf("> the testimony of %d arrives\n", w) } \
  :: d_step { size(unable) < HARMED -> unable = unable | 1 << w; printf("> %d can testify no more\n", w) }

init {
  do
  witness(0) witness(1) witness(2)
#if PANEL > 2
  witness(3)
#endif
  :: atomic { !ended && !booted && version < VERSIONS ->
       if
       :: usedVersion == version -> formerPanel = 0
       :: usedVersion == version && panel == FIRST -> formerPanel = panel; panel = SECOND; version++
       :: else
       fi;
       version = version + (closedPanel == version); printf("> the original's heartbeat arrives, and its panel is %d\n", version) }
  :: d_step { !ended && usedVersion < version -> usedVersion = version; usedPanel = panel; printf("> it takes panel %d\n", version) }
  :: d_step { !ended -> ended = true; printf("> the original ends\n") }
  :: d_step { ended -> whole = true }
  :: d_step { ended -> vouched = true }
  :: d_step { !booted ->
       testified = (closedPanel == version -> testified : 0); closedPanel = version; booted = !mustWait;
       printf("> the copy asks to start. It boots: %d\n", booted);
       assert(booted || !(whole || vouched)) }
  :: assert(!(booted && originalServes))
  od
}
