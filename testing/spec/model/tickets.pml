/*
 * The tickets of admin changes, with the rules of Sequencer. Each call is the operator's or one of two tokens', and changes one of two
 * subjects. A copy with any ticket that the call has had may arrive at any time, and any number of times.
 *
 * A change is applied once, and never after a later call's to its subject. No token's change passes another caller's ticket.
 */
#define CALLS 3
#define TICKETS 5
#define OPERATOR 0

#define ANY_CHANGE_PASSES 1
#define ONLY_OWN_CHANGES_OVERRULE 2
#define OWN_CHANGES_DO_NOT_PASS 3
#ifndef BREAK
#define BREAK 0
#endif

byte caller[CALLS], subject[CALLS], first[CALLS], current[CALLS];
bit applied[CALLS];
byte callOf[TICKETS + 1];
bit used[TICKETS + 1];
byte lastUsed[3], lastApplied[3], latestFirst[2], latestCaller[2];
byte begun, issued;

#define passedBy(who) (lastUsed[who] >= n)
#define passed (passedBy(OPERATOR) || (BREAK != OWN_CHANGES_DO_NOT_PASS && passedBy(caller[c])) || (BREAK == ANY_CHANGE_PASSES && (passedBy(1) || passedBy(2))))
#define overruled (latestFirst[subject[c]] > first[c] && (BREAK != ONLY_OWN_CHANGES_OVERRULE || latestCaller[subject[c]] == caller[c]))

inline issue() { issued++; callOf[issued] = c; current[c] = issued }

active proctype registry() {
  byte c, n;
end:
  do
  :: atomic { begun < CALLS && issued < TICKETS ->
       c = begun; begun++;
       if :: caller[c] = OPERATOR :: caller[c] = 1 :: caller[c] = 2 fi;
       if :: subject[c] = 0 :: subject[c] = 1 fi;
       issue(); first[c] = issued; c = 0 }
  :: atomic { issued > 0 ->
       n = 1; do :: n < issued -> n++ :: break od;
       c = callOf[n];
       if
       :: used[n]
       :: !used[n] && passed ->
            assert(passedBy(OPERATOR) || passedBy(caller[c]));
            if :: n == current[c] && issued < TICKETS -> issue() :: skip fi
       :: !used[n] && !passed ->
            used[n] = true; lastUsed[caller[c]] = n;
            if
            :: overruled
            :: else ->
                 assert(!applied[c] && first[c] > latestFirst[subject[c]] && n > lastApplied[caller[c]]);
                 applied[c] = true; lastApplied[caller[c]] = n;
                 latestFirst[subject[c]] = first[c]; latestCaller[subject[c]] = caller[c]
            fi
       fi;
       c = 0; n = 0 }
  od
}
