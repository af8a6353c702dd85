/*
 * An election among members of the second release and upgraded ones (SecondReleaseCandidates). Any majority is in touch, in any mix and with
 * any logs. Any of it may be leaving, and then votes but cannot stand. One that may not vote is not counted in the majority.
 *
 * Wherever Raft alone could elect a leader, one must serve after at most two elections. No upgraded member that could lead helps a released one.
 */
#ifndef MEMBERS
#define MEMBERS 3
#endif

#define NEVER_VOTES_FOR_RELEASED 1
#define ALWAYS_VOTES 2
#define ACKNOWLEDGES_NEW_TERM 3
#define LEAVING_MEMBER_REFUSES 4
#ifndef BREAK
#define BREAK 0
#endif

bit up[MEMBERS], upgraded[MEMBERS], leaving[MEMBERS];
byte log[MEMBERS], elections, c, i, count;
bit raftCould, someoneCan;

#define each(n) for (n : 0 .. MEMBERS - 1)
#define tally(test) count = 0; each(i) { count = count + (up[i] && (test)) }
#define wins (up[c] && !leaving[c] && 2 * count > MEMBERS)
#define objects (upgraded[i] && !upgraded[c] && (!leaving[i] || BREAK == LEAVING_MEMBER_REFUSES))
#define votes (log[i] <= log[c] && !(objects && BREAK != ALWAYS_VOTES && (log[i] == log[c] || BREAK == NEVER_VOTES_FOR_RELEASED)))

init {
  atomic {
    each(c) {
      if
      :: up[c] = true;
         if :: upgraded[c] = true :: skip fi;
         if :: leaving[c] = true :: skip fi;
         if :: log[c] = 1 :: log[c] = 2 :: skip fi
      :: skip
      fi
    }
    each(c) { tally(log[i] <= log[c]); raftCould = raftCould || wins }
    raftCould;
    do
    :: someoneCan = false;
       each(c) { tally(votes); someoneCan = someoneCan || wins }
       assert(someoneCan && elections < 2);
       select(c : 0 .. MEMBERS - 1);
       tally(votes);
       wins;
       elections++;
       printf("> %d is elected\n", c);
       each(i) { log[i] = 2 + elections }
       tally(!objects || BREAK == ACKNOWLEDGES_NEW_TERM);
       if :: wins -> break :: else fi
    od;
    tally(!upgraded[i] || leaving[i]);
    assert(upgraded[c] || wins)
  }
}
