/* What must hold in every state. The check that commits never disagree is in `advanceCommit`. */

/* P1, P5: no election that the registry's quorum could hold next, after an abort if need be, would lose anything
 * committed. This finds a loss without spending one of the run's ballots on it. A lone owner that must
 * first ask its sync nodes is looked at after its abort. */
inline nothingCanBeLost() {
  top = 0; carried = false;
  for (i : 0 .. N - 1) {
    agree(committed, disk[i].log);
    if
    :: has(quorum[epoch], i) && shared < committed.length ->
       carried = true; top = (last(disk[i].log) > top -> last(disk[i].log) : top)
    :: else
    fi
  };
  if
  :: carried && !asksSyncNodes -> /* `top` is the best log that lacks something, and `set` the voters it would win among */
     set = 0;
     for (i : 0 .. N - 1) { set = set | (last(disk[i].log) <= top) << i; needed[i] = needsAmong(i, quorum[epoch]) };
     members = quorum[epoch]; carriesQuorum(false);
     assert(!carried)
  :: else
  fi
}

/* Until its mark commits, a leader names an end only if that is both its commit point and the end of its log. */
#define commitPointOf(n) (disk[n].commit -> positionOf(disk[n].log.at[disk[n].commit - 1]) : 0)
#define endBeforeMark(b) (broken(READS_BEFORE_TAIL) -> commitPointOf(ballot[b].owner) : positionOf(last(ballot[b].log)))

/* P2: a leader that is behind cannot confirm a read. */
inline noReadIsStale() {
  for (k : 1 .. BALLOTS) {
    if
    :: ballot[k].commit && ballot[k].commit < committed.length ->
       round(k);
       carries(k, broken(READS_IGNORE_NEEDS), false, broken(JOINT_READS_LOCALLY));
       assert(!carried)
    :: ballot[k].live && ballot[k].mark && !ballot[k].commit && !isJoint(k) && quorum[epochOf(k)] != bit(ballot[k].owner) &&
       endBeforeMark(k) < positionOf(last(committed)) ->
       round(k);
       carries(k, false, false, false);
       assert(!carried)
    :: else
    fi
  };
  skip
}

/* P2: what a member serves without a round is committed. */
inline localReadsAreCommitted() {
  for (i : 0 .. N - 1) {
    if
    :: LOCAL_READS && !forgiven && !isOfFormerHistory(i) && has(quorum[disk[i].epoch], i) && !needsOf(i) ->
       agree(committed, disk[i].log);
       assert(shared >= (broken(READS_PAST_COMMIT) -> disk[i].log.length : disk[i].commit))
    :: else
    fi
  };
  skip
}

/* P1: a conditional deletion takes no event that it did not know of, whether committed before it lands or after. */
inline deletionTakesNoMore() { assert(!deletion.landed || positionOf(last(committed)) <= deletion.position) }

inline audit() { nothingCanBeLost(); noReadIsStale(); localReadsAreCommitted(); deletionTakesNoMore() }
