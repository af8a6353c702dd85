/* The registry is lost, every node stops, and the record is rebuilt from their disks. The MISSING nodes' disks are not at hand. */

#define atHand (ALL & ~(MISSING))
#define promisedJoint(n, e) (has(atHand, n) && disk[n].promise / 8 == 2 * (e) + 1)

/* An export is a record that the registry once had, so it can only raise the epoch towards the true one. Leaves the choice in `top`. */
inline chooseRecord(exported) {
  top = exported;
  for (i : 0 .. N - 1) { top = (has(atHand, i) && disk[i].epoch > top -> disk[i].epoch : top) };
  if :: broken(REBUILD_ASKS_ONE_DISK) -> top = disk[0].epoch :: else fi;
  if :: broken(REBUILD_TAKES_THE_EXPORT) -> top = exported :: else fi;
  if :: broken(REBUILD_DROPS_THE_PLAN) && isMoving(top) -> top-- :: else fi;
  top = (top == 0 -> 1 : top)  /* a stream that no disk knows is made anew */
}

/* Whether the missing nodes may have gone on in an epoch that no disk at hand has heard of. A promotion needs a joint
 * promise of a majority first. An exclusion needs no rule, since its epoch opens only with every member that stays. */
inline mayHaveGoneOn(e) {
  carried = false;
  for (i : 0 .. N - 1) { carried = carried || promisedJoint(i, e) };
  carried = carried && majority(MISSING, next(e)) && !broken(REBUILD_IGNORES_PROMOTION)
}

/* The new registry has witnessed no disk and knows of no vouch, and the cluster's new id shuts out every request that was on its way. */
inline rebuild(exported) {
  chooseRecord(exported); mayHaveGoneOn(top);
  rebuilt = true; stopped = MISSING; retired = retired | (MISSING);
  if
  :: carried || !majority(atHand, quorum[top]) -> printf("> the rebuild calls the stream lost\n"); stopped = ALL
  :: else ->
     printf("> the registry is rebuilt in epoch %d, and had %d\n", top, epoch);
     /* A change of retention is answered only once a ballot of its epoch has committed. */
     assert(committed.length == 0 || epochOf(last(committed) / 8) <= top);
     if :: top < epoch -> forgetDeletion(); deletion.landed = false :: else fi;
     do :: epoch > top -> quorum[epoch] = 0; epoch-- :: else -> break od;
     shunned = 0; forgetSurvey();
     /* Sound disks need no comparison, and leaving it out only allows more. */
     for (m : 0 .. N - 1) { if :: ROLLBACK -> crash(m) :: else -> restart(m) fi };
     for (i : 1 .. BALLOTS) { ballot[i].reliedOn = 0 }
  fi
}
