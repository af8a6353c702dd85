/* Electing, adopting, following and committing. */

/* A leader that stays up flushes what it has sent before it answers anyone; one that crashes does not. */
inline flush(n) {
  for (k : 1 .. BALLOTS) {
    if :: SLOW_FLUSH && leads(n, k) && ballot[k].mark -> copyLog(disk[n].log, ballot[k].log) :: else fi
  };
  skip
}

/* What was sent stays in flight, a request to promote included. */
inline resign(n) {
  for (k : 1 .. BALLOTS) {
    if
    :: leads(n, k) ->
       if :: !mayPromote(k) -> ballot[k].reliedOn = 0 :: else fi;
       ballot[k].synced = ballot[k].mark && !isJoint(k) && maySync(k) && (!has(ROLLBACK, n) || disk[n].epoch >= planOf(k));
       ballot[k].live = false; ballot[k].won = false; ballot[k].commit = 0; ballot[k].owed = 0;
       ballot[k].votes = 0; ballot[k].best = 0; ballot[k].source = 0; forgetExpiryAcks(k);
       for (j : 0 .. N - 1) { ballot[k].match[j] = 0; ballot[k].needs[j] = 0 }
    :: else
    fi
  };
  skip
}

/* Records never go back. One that shows an epoch without the node turns its copy into a tombstone, and a plan shows
 * a sync node that it was not in the epoch before. */
inline learn(n, e) {
  if
  :: e > disk[n].epoch ->
     disk[n].epoch = e; printf("> %c learns epoch %d\n", name(n), e);
     leftOut = e - has(next(e), n);
     if
     :: !has(quorum[e], n) && leftOut > disk[n].promise / 16 && !(has(next(e), n) && broken(SYNC_NODE_KEEPS_COPY)) ->
#if ABSENT
        if :: forked && disk[n].promise / 16 <= CLOSING_EPOCH && mustBeSaved(disk[n].log) && last(disk[n].log) > last(rescued) -> copyLog(rescued, disk[n].log) :: else fi;
#endif
        resign(n); cut(disk[n].log, 0); disk[n].commit = 0; disk[n].waitsFor = 0; boot[n].prover = 0; boot[n].due = 0;
        disk[n].expired = false; boot[n].dueExpiry = false;
        if :: broken(NO_TOMBSTONE) -> disk[n].promise = 0; disk[n].epoch = 0 :: else -> disk[n].promise = rankOf(leftOut, 0, 0) fi
     :: else
     fi
  :: else
  fi
}

/* Every message carries a record that lists its receiver. */
inline submit(b, n) {
  if :: ballot[b].rank > disk[n].promise && !leads(n, b) -> flush(n); resign(n) :: else fi;
  top = epochOf(b) + !has(nodes(epochOf(b)), n);
  learn(n, top);
  disk[n].promise = ballot[b].rank;
  if :: ballot[b].live && top > disk[ballot[b].owner].epoch -> disk[ballot[b].owner].epoch = top :: else fi
}

/* Copies one more entry of `from`, cutting only at a conflict. Leaves in `shared` how far the logs now match. */
inline copyPiece(n, from) {
  agree(from, disk[n].log);
  if
  :: shared < from.length ->
     assert(shared >= disk[n].commit);  /* the code takes a match below the commit point on trust */
     cut(disk[n].log, shared); add(disk[n].log, from.at[shared]); shared++
  :: else
  fi
}

/* P1, P3: whatever any leader commits agrees with all that was committed before. */
inline continueWith(history, b) {
  for (i : 0 .. ballot[b].commit - 1) {
    if :: i < history.length -> assert(history.at[i] == ballot[b].log.at[i]) :: else -> add(history, ballot[b].log.at[i]) fi
  };
  skip
}

inline advanceCommit(b) {
  for (i : 0 .. N - 1) { needed[i] = ballot[b].needs[i] };
  for (k : ballot[b].commit + 1 .. ballot[b].log.length) {
    set = 0;
    for (i : 0 .. N - 1) { set = set | (ballot[b].match[i] >= k) << i };
    carries(b, broken(ACKS_IGNORE_NEEDS), false, broken(JOINT_SKIPS_NEW));
    if
    :: carried && (k >= ballot[b].mark || broken(COMMITS_INHERITED)) ->
       ballot[b].commit = k; printf("> ballot %d commits entry %d\n", b, k)
    :: else
    fi
  };
  if :: LOCAL_READS -> ballot[b].told = ballot[b].commit :: else fi;
  if
  :: owesWhatItAcks(b) && ballot[b].match[OLD] > ballot[b].owed ->
     ballot[b].owed = (ballot[b].match[OLD] < ballot[b].commit -> ballot[b].match[OLD] : ballot[b].commit)
  :: else
  fi;
  for (i : 0 .. N - 1) {          /* answers that can no longer matter are forgotten, to save states */
    if :: ballot[b].match[i] <= ballot[b].commit -> ballot[b].match[i] = 0; ballot[b].needs[i] = 0 :: else fi
  };
#if ABSENT
  if :: forked && epochOf(b) <= CLOSING_EPOCH -> continueWith(former, b) :: else -> continueWith(committed, b) fi
#else
  continueWith(committed, b)
#endif
}

/* Acks may be reordered, so the leader is given the most favourable one, even from before a rollback. */
inline answer(b, n, peers) {
#if WITNESSES
  if
  :: n == OLD && backup == TAKEN && standsAlone(n, b) ->
     for (m : 0 .. LOG - 1) {
       attested = attested || (m < shared && saved.log.at[m] != ballot[b].log.at[m] && isEvent(ballot[b].log, m))
     }
  :: else
  fi;
#endif
  if
  :: shared >= ballot[b].mark && promotes(b) && fitToOwn(n) && ackWitnessed(n) && outgrewPastBoot(b, n, shared) ->
     ballot[b].reliedOn = ballot[b].reliedOn | bit(n)
  :: else
  fi;
  if
  :: shared > ballot[b].match[n] -> ballot[b].match[n] = shared; ballot[b].needs[n] = peers
  :: shared == ballot[b].match[n] -> ballot[b].needs[n] = ballot[b].needs[n] & peers
  :: else
  fi;
  advanceCommit(b)
}

inline acknowledge(b, n) { stated = needsOf(n); answer(b, n, stated) }

inline prove(n) {
  printf("> %c is proven\n", name(n));
  disk[n].waitsFor = 0; boot[n].toCompare = 0; boot[n].prover = 0; boot[n].due = 0; boot[n].dueExpiry = false
}

/* The leader's own flush is this step too. */
inline follow(b, n) {
  submit(b, n);
  copyPiece(n, ballot[b].log);
  printf("> %c follows ballot %d to entry %d, needing set %d\n", name(n), b, shared, needsOf(n));
  if
  :: LOCAL_READS ->
     top = (shared < ballot[b].told -> shared : ballot[b].told);
     if :: top > disk[n].commit -> disk[n].commit = top :: else fi
  :: else
  fi;
#if EXPIRY
  disk[n].expired = disk[n].expired || (ballot[b].expires && shared > ballot[b].sentWithout);
#endif
  if :: boot[n].prover == b && shared >= boot[n].due -> disk[n].expired = disk[n].expired || boot[n].dueExpiry; prove(n) :: else fi;
  if
  :: ballot[b].live && (shared >= ballot[b].mark || broken(COMMITS_INHERITED)) && !shuns(ballot[b].owner, bit(n)) -> acknowledge(b, n)
  :: else
  fi
}

/* Without SLOW_FLUSH the entry is on the leader's disk at once, though it still acks it in a step of its own. */
inline write(b, n, positions) {
  top = point(b, positionOf(last(ballot[b].log)) + positions);
  add(ballot[b].log, top);
  if :: !SLOW_FLUSH -> copyLog(disk[n].log, ballot[b].log) :: else fi
}

inline append(b, n) {
  events++; printf("> %c appends under ballot %d\n", name(n), b);
  write(b, n, !broken(ENTRY_WITHOUT_POSITION));
  if :: !SLOW_FLUSH && hears(n, b) -> shared = ballot[b].log.length; acknowledge(b, n) :: else fi
}

inline writeMark(b, n) {
  printf("> %c writes the mark of ballot %d\n", name(n), b);
  copyLog(ballot[b].log, disk[n].log);
  write(b, n, 0);
#if EXPIRY
  ballot[b].expires = disk[n].expired;
#endif
  ballot[b].mark = ballot[b].log.length; ballot[b].best = 0; ballot[b].source = 0;
  if :: !SLOW_FLUSH && hears(n, b) -> shared = ballot[b].mark; acknowledge(b, n) :: else fi
}

/* The best log comes onto the candidate's own disk a piece at a time, and it may stop after any of them. */
inline adopt(b, n) {
  carried = false;
  for (i : 0 .. LOG - 1) { carried = carried || disk[ballot[b].source].log.at[i] == ballot[b].best };
  if
  :: last(disk[n].log) >= ballot[b].best -> writeMark(b, n)
  :: last(disk[n].log) < ballot[b].best && sourceServes(b, carried) ->
     printf("> %c copies a piece from %c\n", name(n), name(ballot[b].source));
     agree(disk[n].log, disk[ballot[b].source].log);
     if
     :: broken(ADOPTS_FROM_EMPTY) && shared < disk[n].log.length -> cut(disk[n].log, 0)
     :: else -> copyPiece(n, disk[ballot[b].source].log)
     fi
  :: else
  fi
}

inline vote(b, n) {
  submit(b, n);
  printf("> %c votes for ballot %d, needing set %d\n", name(n), b, needsOf(n));
  if
  :: collecting(b) && hears(n, b) && !shuns(ballot[b].owner, bit(n)) ->
     ballot[b].votes = ballot[b].votes | bit(n); ballot[b].needs[n] = needsOf(n);
     disk[ballot[b].owner].expired = disk[ballot[b].owner].expired || (disk[n].expired && !broken(VOTES_LACK_EXPIRY));
     if :: isBestSoFar(b, n) -> ballot[b].best = last(disk[n].log); ballot[b].source = n :: else fi;
     set = ballot[b].votes;
     for (i : 0 .. N - 1) { needed[i] = ballot[b].needs[i] };
     carries(b, broken(VOTES_IGNORE_NEEDS), broken(JOINT_SKIPS_OLD), false);
     if
     :: (carried || isUnopposed(b)) && has(set, ballot[b].owner) ->
        ballot[b].won = true; ballot[b].votes = 0;
        for (i : 0 .. N - 1) { ballot[b].needs[i] = 0 }
     :: else
     fi
  :: else
  fi
}

/* Node n learns the record of epoch e and starts ballot b in it, if the rules and the order of ballots allow. */
inline campaign(b, n, e, joint, isFirst) {
  top = rankOf(e, joint, b);
  carried = !isFirst;
  for (i : 1 .. BALLOTS) { carried = carried || earnsFirstTerm(n, i, e) };
  carried = carried && !ballot[b].rank && top > disk[n].promise && mayLead(n, e, joint);
  for (i : 1 .. BALLOTS) {
    if :: ballot[i].rank && (i < b) != (ballot[i].rank < top) -> carried = false :: else fi;
    if :: epochOf(i) == e && misplacesFirstTerm(b, isFirst, i) -> carried = false :: else fi
  };
  if
  :: carried ->
     printf("> %c starts ballot %d in epoch %d, joint=%d, first term=%d\n", name(n), b, e, joint, isFirst);
     flush(n); resign(n); begun++;
     disk[n].epoch = e; ballot[b].rank = top; ballot[b].owner = n; ballot[b].live = true; ballot[b].first = isFirst;
     if :: !broken(ASKS_BEFORE_PROMISING) -> vote(b, n) :: else fi
  :: else
  fi
}

/* Sets `set` to the nodes that would accept a round of ballot b now, and needed[] to what their answers would carry. */
inline round(b) {
  set = 0;
  for (i : 0 .. N - 1) {
    if :: accepts(i, b) && !shuns(ballot[b].owner, bit(i)) -> set = set | bit(i) :: else fi;
    top = (disk[i].epoch > epochOf(b) -> disk[i].epoch : epochOf(b));
    needed[i] = needsAmong(i, nodes(top))
  };
  skip
}
