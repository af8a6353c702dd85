/* What a vouch allows: the registry excludes the ABSENT members in a new epoch. They may run on in the old one, and may lead. */

#define remaining (quorum[CLOSING_EPOCH] & ~(ABSENT))
#define finalRank rankOf(CLOSING_EPOCH, 1, (broken(SURVEY_ONLY_CLOSES) -> 0 : 7))

/* A member that stays promises a ballot above all of the epoch. Until it is proven, it counts only beside all others that stay. */
#define maySurvey(n) (epoch == CLOSING_EPOCH && has(remaining & ~survey.answered, n) && (heartbeatsCommit(n) || broken(SURVEY_UNWITNESSED)))
inline answerSurvey(n) {
  learn(n, epoch);
  if
  :: disk[n].promise < finalRank && !broken(SURVEY_LEAVES_EPOCH_OPEN) -> flush(n); resign(n); disk[n].promise = finalRank
  :: else
  fi;
  survey.answered = survey.answered | bit(n);
  if :: !(needsOf(n) & (ABSENT)) || has(vouched, n) || broken(EXCLUDES_UNVOUCHED) -> survey.sound = survey.sound | bit(n) :: else fi;
  if :: has(vouched, n) && n == OLD && backup == RESTORED -> survey.isFalse = FALSE_VOUCH :: else fi;
  if :: last(disk[n].log) > survey.best -> survey.best = last(disk[n].log) :: else fi;
  if :: size(remaining) > 2 && !broken(MAJORITY_OPENS_THE_EPOCH) -> disk[n].waitsFor = disk[n].waitsFor | remaining & ~bit(n) :: else fi;
  printf("> %c answers the survey, needing set %d\n", name(n), needsOf(n))
}

/* After a false vouch the stream goes on with what the members that stay have, and `former` is what clients had been told. */
#define mayExclude (epoch == CLOSING_EPOCH && survey.answered == remaining && majority(survey.sound, quorum[epoch]))
inline exclude() {
  quorum[epoch + 1] = remaining; epoch++; adopted = survey.best; forked = survey.isFalse;
  printf("> the registry excludes set %d\n", ABSENT);
  if
  :: forked ->
     copyLog(former, committed); top = 0;
     for (i : 0 .. N - 1) { agree(committed, disk[i].log); top = (has(remaining, i) && shared > top -> shared : top) };
     cut(committed, top)
  :: else
  fi;
  forgetSurvey()
}

/* The comparison with a peer stays owed for as long as the record lists it, but not by a sync node or in a quorum of two. */
#define sharers(n) (has(quorum[epoch], n) && size(quorum[epoch]) != 2 && !broken(VOUCH_ENDS_COMPARISON) -> nodes(epoch) : 0)
#define mayEndComparison(n) (has(vouched, n) && (boot[n].toCompare & ~sharers(n)))

/* A farewell shows that the disk has all that it had when it was vouched for. */
inline stopVouched(n) { flush(n); crash(n); vouched = vouched | bit(n) }

/* No acknowledged event is on no disk. And the stream has those that are not saved: all of a copy that does not outrank the
 * adopted log, which may therefore mend others, and of one that does, those that the adopted log has under the same ballot. */
#define goesUnsaved(m) (last(former) <= adopted || (former.at[m] <= adopted && last(former) / 8 == adopted / 8))
inline falseVouchFreesNothing() {
  if
  :: forked && epochOf(last(committed) / 8) > CLOSING_EPOCH ->
     agree(former, committed); top = shared;
     for (m : 0 .. LOG - 1) { assert(m < top || m >= former.length || !isEvent(former, m) || !goesUnsaved(m)) };
     agree(former, rescued); top = (shared > top -> shared : top);
     for (i : 0 .. N - 1) { agree(former, disk[i].log); top = (has(ABSENT, i) && shared > top -> shared : top) };
     for (m : 0 .. LOG - 1) { assert(m < top || m >= former.length || !isEvent(former, m)) }
  :: else
  fi
}
