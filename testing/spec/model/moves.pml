/* The registry's record, and how nodes learn it. */

/* After the run's last move this is any change that keeps the quorum. */
inline plan() {
  quorum[epoch + 1] = quorum[epoch]; epoch++; forgetDeletion(); forgetSurvey();
  printf("> the registry goes to epoch %d, next set %d\n", epoch, next(epoch))
}

inline settle(promoting) {
  for (i : 1 .. BALLOTS) { ballot[i].reliedOn = 0; ballot[i].owed = 0 };
  quorum[epoch + 1] = (promoting -> next(epoch) : quorum[epoch]); epoch++;
  printf("> the registry settles: epoch %d, quorum set %d\n", epoch, quorum[epoch])
}

/* A sync node that has not heard of the plan has no copy of it. */
inline abort() {
  for (i : 0 .. N - 1) {
    if
    :: asksSyncNodes && has(needsOf(OLD), i) && disk[i].epoch == epoch && last(disk[i].log) > last(disk[OLD].log) ->
       printf("> %c takes back the log of %c\n", name(OLD), name(i)); copyLog(disk[OLD].log, disk[i].log)
    :: asksSyncNodes && has(needsOf(OLD), i) && disk[i].epoch == epoch && last(disk[i].log) > last(disk[OLD].log) && maySkipSyncNode ->
       printf("> %c does not wait for %c\n", name(OLD), name(i))
    :: else
    fi
  };
  settle(false)
}

inline promote(b) {
  if :: ROLLBACK && next(epoch) == (ROLLBACK) && backup != RESTORED -> promotedAt = ballot[b].log.at[ballot[b].mark - 1] :: else fi;
  settle(true)
}

/* A node may hear of any record at any time. To save states that step is taken only where it changes what the node
 * does: it drops its copy, its doubt or its backup depends on the record, or it leaves the stream out of a report.
 * Starting a ballot and receiving a message learn a record anyway. */
#define newsMatters(n) (disk[n].epoch || inDoubt(n) || has(ROLLBACK, n))
inline hearNews(n, e) {
  if
  :: (has(nodes(disk[n].epoch), n) && !has(quorum[e], n)) || inDoubt(n) || (has(ROLLBACK, n) && (backup != RESTORED || quorum[e] == bit(n))) ||
     (has(boot[OLD].toCompare, n) && !has(nodes(e), OLD)) -> learn(n, e)
  :: else
  fi
}

inline begin() {
  epoch = 1; quorum[1] = Q0;
  if :: START == JOINED -> plan() :: else fi;
  if
  :: START != EMPTY ->
     begun = 1; ballot[1].rank = rankOf(epoch, START == JOINED, 1); ballot[1].live = true; ballot[1].won = true;
     add(ballot[1].log, point(1, 0)); ballot[1].mark = 1; ballot[1].commit = 1; add(committed, point(1, 0));
     ballot[1].reliedOn = (START == JOINED -> nodes(epoch) : 0)
  :: else
  fi;
  for (i : 0 .. N - 1) {
    if
    :: START != EMPTY && has(nodes(epoch), i) -> disk[i].epoch = epoch; disk[i].promise = ballot[1].rank; add(disk[i].log, point(1, 0))
    :: else
    fi
  };
  skip
}
