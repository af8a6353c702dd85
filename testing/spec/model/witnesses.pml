/*
 * How the only copy of a stream is verified when its node starts: one owner, its panel of witnesses, and the registry.
 * The owner may start on an old copy of its disk, and later on the true one again. The rules are those of DiskVerification.
 *
 * A witness may testify at any time after the closing, or never. That covers one that is down, and every length of the boot's wait.
 *
 * Witnesses may be asked while the owner flushes. They then hold the event, and count for a disk only once they have handed it back.
 * The rules for that are those of WitnessClient and HandBack.
 */
#ifndef PANEL
#define PANEL 2
#endif
#ifndef BOOTS
#define BOOTS 3
#endif
#ifndef WRITES             /* the journal's highest position */
#define WRITES 1
#endif
#ifndef CARRIED            /* whether witnesses may be asked during the flush */
#define CARRIED 1
#endif
#ifndef RESTORES           /* whether the same copy may be put back more than once */
#define RESTORES 0
#endif
#ifndef COPIES             /* how many different old copies of the owner's disk there may be: 1 or 2 */
#define COPIES 1
#endif
#ifndef HARMED             /* how many of the witnesses may lose their files, or be retired */
#define HARMED 1
#endif

#ifndef OLD                /* how many of the witnesses may restart on old copies of their files, which nothing shows */
#define OLD 0
#endif

#define SERVES_UNVERIFIED 1
#define RETIRED_WITNESS_AGREES 2
#define LOST_FILE_AGREES 3
#define MACHINE_STANDS_IN 4
#define COMPARES_GROWN_JOURNAL 5
#define FAREWELL_ENDS_DOUBT 6
#define ATTESTS_UNVERIFIED 7
#define VOUCH_OUTLIVES_BOOT 8
#define SUPERSEDED_COPY_STARTS 9
#define HEARTBEAT_EXCUSES_LOST_FILE 10
#define POSITION_AHEAD_OF_FLUSH 11
#define CARRIES_NO_EVENT 12
#define HOLDER_COUNTS 13
#define RELEASED_UNREPORTED 14
#define RELEASED_WITHOUT_POSITION 15
#define HEARTBEAT_BEFORE_FLUSH 16
#define REGISTRY_BEFORE_FLUSH 17
#define RESTARTED_WITNESS_SUFFICES 18
#define VOUCH_COVERS_ENDED_PROCESS 19
#define RELEASED_BY_SHORT_DISK 20
#define FOLLOWS_GROWN_COPY 21
#ifndef BREAK
#define BREAK 0
#endif

typedef Disk { byte boot; byte position; byte events; bit restored }
typedef Mark { byte boot; byte position }

/* The owner. Its machine's memory is left out: a snapshot may put that back too, so that it agrees with any disk. */
Disk disk, shelf, secondCopy;
hidden Disk spare;
bit running, asking, copied, swapped;
byte answered, acknowledged, startPosition;
bit unflushed;

/* The witnesses whose events this process has taken back, and those of them of which the registry has since had a report. */
byte taken, releasable;

/* `held` is the number of the event that a witness holds, or 0. */
Mark file[PANEL];
byte held[PANEL];
byte retired;

/* The registry. `forgot` has the witnesses that have lost their files since the owner last reported, and `restarted` those that have restarted. */
byte boot, vouchedBoot, supersededBoot, testified, forgot, restarted;
bit closed, farewell, askerVouched;
Mark reported;

/* UnverifiedDisk. `testimony` is one above the testified position, or 0. */
bit unverified;
byte witnessedBoot, testimony;
Mark found;

#define NEEDED ((PANEL + 1) / 2)
#define EVERY ((1 << PANEL) - 1)
#define has(set, w) (((set) >> (w)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define max(a, b) ((a) > (b) -> (a) : (b))

#define silent (EVERY & ~testified & ~(BREAK == RETIRED_WITNESS_AGREES -> retired : 0))
#define isAccountedFor (size(silent | restarted) < NEEDED || (silent & ~forgot) == 0 || BREAK == RESTARTED_WITNESS_SUFFICES)
#define isVerified(b) (vouchedBoot == (b) || (size(silent) < NEEDED && isAccountedFor))
#define lacksTestified(d) (testimony > 0 && (d.boot < witnessedBoot || d.position < testimony - 1))
#define isLonger \
  ((disk.boot <= witnessedBoot || BREAK == COMPARES_GROWN_JOURNAL) && (disk.boot > found.boot || disk.position > found.position))
#define followsIdleCopy (unverified && isLonger && (reported.position == found.position || BREAK == FOLLOWS_GROWN_COPY))
#define reachedBoot (followsIdleCopy -> found.boot : reported.boot)
#define isSuperseded (disk.boot > reachedBoot && disk.boot <= supersededBoot && BREAK != SUPERSEDED_COPY_STARTS)
#define isOld \
  (disk.boot < reachedBoot || disk.position < reported.position \
   || isSuperseded || (unverified && (isLonger -> lacksTestified(disk) : lacksTestified(found))))
#define reaches(w) (file[w].position <= startPosition || BREAK == RELEASED_BY_SHORT_DISK)
#define mustHandBack(w) (held[w] && !(unverified && file[w].boot < witnessedBoot))
#define serves (running && (!unverified || BREAK == SERVES_UNVERIFIED))
#define mayReport (running && !(unverified && lacksTestified(found)) && (!unflushed || BREAK == HEARTBEAT_BEFORE_FLUSH))
#define needsTestimony (!farewell || (unverified && BREAK != FAREWELL_ENDS_DOUBT))

inline copy(to, from) { to.boot = from.boot; to.position = from.position; to.events = from.events; to.restored = from.restored }

inline admit() {
  unverified = false; closed = false; testified = 0; forgot = 0; restarted = 0;
  witnessedBoot = 0; testimony = 0;  found.boot = 0; found.position = 0; startPosition = 0
}

inline stop() {
  running = false; asking = false; answered = 0; unflushed = false; taken = 0; releasable = 0; startPosition = 0;
  askerVouched = askerVouched && BREAK == VOUCH_OUTLIVES_BOOT
}

inline forget(w) { file[w].boot = 0; file[w].position = 0; held[w] = 0 }

inline heartbeat() {
  reported.boot = boot; reported.position = max(reported.position, disk.position); releasable = taken;
  if
  :: !unverified || isVerified(boot) -> admit()
  :: else -> forgot = (BREAK == HEARTBEAT_EXCUSES_LOST_FILE -> 0 : forgot)
  fi
}

inline issueBoot() {
  vouchedBoot = (askerVouched -> boot + 1 : 0); askerVouched = false;
  if :: unverified && isLonger -> reported.boot = disk.boot; supersededBoot = boot :: else fi;
  if
  :: !needsTestimony || isVerified(boot + 1) || BREAK == MACHINE_STANDS_IN -> admit()
  :: else ->
     if :: !unverified || isLonger -> found.boot = disk.boot; found.position = disk.position :: else fi;
     witnessedBoot = (unverified -> witnessedBoot : boot); unverified = true; reported.boot = max(reported.boot, disk.boot)
  fi;
  reported.position = max(reported.position, disk.position); boot++; farewell = false; asking = false
}

/* A retired witness may run on, and answer an owner that has not heard of that. So a retirement matters only once the panel is closed. */
#define witness(w) \
  :: d_step { running && (!unverified || BREAK == ATTESTS_UNVERIFIED) && (CARRIED || !unflushed) && (!has(answered, w) || held[w]) -> \
       file[w].position = \
         (BREAK == RELEASED_WITHOUT_POSITION && held[w] && !unflushed -> file[w].position \
          : disk.position + (unflushed && BREAK == POSITION_AHEAD_OF_FLUSH)); \
       file[w].boot = boot; held[w] = (unflushed && BREAK != CARRIES_NO_EVENT -> disk.events + 1 : 0); \
       answered = answered | 1 << w; printf("> %d witnesses\n", w) } \
  :: d_step { running && unverified && held[w] && !has(taken, w) && reaches(w) -> \
       if :: held[w] == disk.events + 1 && file[w].boot == witnessedBoot -> disk.events++; disk.position++ :: else fi; \
       taken = taken | 1 << w; printf("> %d hands its event back\n", w) } \
  :: d_step { running && held[w] && file[w].boot < boot && (!unverified || has((BREAK == RELEASED_UNREPORTED -> taken : releasable), w)) -> \
       held[w] = 0; printf("> %d is told to drop its event\n", w) } \
  :: d_step { closed && !has(testified | retired, w) -> \
       testified = testified | ((!has(forgot, w) || BREAK == LOST_FILE_AGREES) && (!mustHandBack(w) || BREAK == HOLDER_COUNTS)) << w; \
       if \
       :: unverified && file[w].boot == witnessedBoot -> testimony = max(testimony, file[w].position + 1) \
       :: !unverified && file[w].boot == boot -> reported.boot = boot; reported.position = max(reported.position, file[w].position) \
       :: else \
       fi; printf("> %d testifies\n", w) } \
  :: d_step { w < OLD && file[w].boot > 0 -> \
       forget(w); restarted = restarted | 1 << w; testified = testified & ~(1 << w); printf("> %d restarts on an old copy\n", w) } \
  :: d_step { w < HARMED && file[w].boot > 0 -> forget(w); forgot = forgot | 1 << w; printf("> %d loses its file\n", w) } \
  :: d_step { w < HARMED && !has(retired, w) && closed -> retired = retired | 1 << w; printf("> %d is retired\n", w) }

init {
  d_step { boot = 1; disk.boot = 1; running = true }
  do
  witness(0) witness(1)
#if PANEL > 2
  witness(2)
#endif
  /* P5, and its converse: no sound disk is called old. */
  :: d_step { serves -> assert(disk.events >= acknowledged) }
  :: d_step { !swapped -> assert(!isOld) }

  :: d_step { serves && !unflushed && disk.position < WRITES -> unflushed = true; answered = 0; printf("> an event is written\n") }
  :: d_step { unflushed -> unflushed = false; disk.position++; disk.events++; printf("> it is flushed\n") }
  :: d_step { running && disk.position < WRITES -> disk.position++; printf("> another stream grows\n") }
  :: d_step { serves && !unflushed && size(answered) >= NEEDED -> acknowledged = max(acknowledged, disk.events); printf("> it is acknowledged\n") }
  :: d_step { serves && (!unflushed || BREAK == REGISTRY_BEFORE_FLUSH) -> heartbeat(); answered = EVERY; printf("> the registry witnesses\n") }
  :: d_step { serves && mayReport -> heartbeat(); forget(0); forget(1); forget(PANEL - 1); printf("> a heartbeat shows that another panel has taken over\n") }
  :: d_step { mayReport -> heartbeat(); printf("> a heartbeat\n") }
  :: d_step { mayReport -> heartbeat(); farewell = true; stop(); printf("> a farewell\n") }
  :: d_step { running || asking -> stop(); printf("> the process dies\n") }

  :: d_step { !copied -> copy(shelf, disk); shelf.restored = true; copied = true; printf("> the disk is copied\n") }
  :: d_step { copied && !running && !asking ->
       copy(spare, disk); copy(disk, shelf); copy(shelf, spare); shelf.restored = true; swapped = true; printf("> the disks are swapped\n") }
  :: d_step { COPIES > 1 && copied && !swapped && secondCopy.boot == 0 ->
       copy(secondCopy, disk); secondCopy.restored = true; printf("> the disk is copied again\n") }
  :: d_step { secondCopy.boot > 0 && !running && !asking -> copy(disk, secondCopy); swapped = true; printf("> the disk is overwritten by the second copy\n") }
  :: d_step { RESTORES && copied && !running && !asking -> copy(disk, shelf); swapped = true; printf("> the disk is overwritten by the copy\n") }

  :: d_step { !running && !asking && !isOld && boot < BOOTS -> asking = true; closed = closed || needsTestimony; printf("> it asks to start\n") }
  :: d_step { asking && !isOld -> issueBoot(); disk.boot = boot; running = true; startPosition = (unverified -> disk.position : 0);
       printf("> boot %d\n", boot) }
  :: d_step { asking && !isOld -> issueBoot(); printf("> boot %d is issued, and never begins\n", boot) }
  :: d_step { !disk.restored || (!running && !asking) ->
       vouchedBoot = (running -> boot : vouchedBoot); askerVouched = asking || BREAK == VOUCH_COVERS_ENDED_PROCESS; printf("> the operator vouches\n") }
  od
}
