/*
 * The end of a rollout of limits (RetentionRollouts), for one stream of three members. Its leader has the registry store the limits, and then
 * restates them. Any answer may be lost, and any two members may elect a leader, which takes the later of their records.
 *
 * Once the registry calls the rollout done, no leader may be elected that has the old limits.
 */
#define DONE_WHEN_STORED 1
#define RESTATED_BY_ONE 2
#ifndef BREAK
#define BREAK 0
#endif

#define STORED 1
#define RESTATED 2

byte epoch, known[3], leader;

#define majorityHasRecord ((known[0] == epoch) + (known[1] == epoch) + (known[2] == epoch) >= 2)
#define isDone (epoch >= (BREAK == DONE_WHEN_STORED -> STORED : RESTATED))

#define elects(m, voter) \
  :: d_step { leader = m; known[m] = (known[voter] > known[m] -> known[voter] : known[m]); \
       printf("> %d elects %d\n", voter, m); assert(!isDone || known[m] >= STORED) }

#define member(m, a, b) \
  elects(m, a) elects(m, b) \
  :: d_step { known[m] < epoch -> known[m] = epoch; printf("> %d learns epoch %d\n", m, epoch) }

init {
  do
  member(0, 1, 2) member(1, 0, 2) member(2, 0, 1)
  :: d_step { epoch < RESTATED && known[leader] == epoch && (majorityHasRecord || BREAK == RESTATED_BY_ONE) ->
       epoch++; printf("> the registry stores epoch %d\n", epoch) }
  od
}
