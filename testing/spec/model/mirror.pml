/*
 * One stream of a standby, its mirrors and its promotion (StreamMirror, Promotion, Admission and RecordChanges.isLeftToMirror). Each of two
 * mirrors looks at the stream, and makes a change from what it saw at any later time. The leader learns the registry's record late. An
 * application appends whenever it is let, and tries to create the stream. A promotion may break off and begin again.
 *
 * No application's event is stored before the stream is opened, nor below its cut. Once a promotion has ended, the stream is open, and no
 * mirror creates or changes it.
 */
#define IMPORT_NAMES_NO_EPOCH 1
#define DELETION_NAMES_NO_EPOCH 2
#define REGISTRY_CREATES_FOR_ANY_MIRROR 3
#define NEW_STREAMS_ARE_OPEN 4
#define LISTING_BEFORE_THE_MARK 5
#define LEADER_IS_NOT_TOLD 6
#ifndef BREAK
#define BREAK 0
#endif

#define MAX_END 3
#define MAX_EPOCH 5
#define NO_CUT 9

bit markIsOpen, isPromoted;
/* The registry's record. With epoch 0 there is none. */
byte epoch, cut = NO_CUT;
bit isStandby;
/* The leader's record, and its log. */
byte leadersEpoch, end;
bit isStandbyToLeader;
/* What each mirror saw. An epoch of 0 stands for a stream that did not exist. */
typedef Sight { bit has; byte epoch; byte end }
Sight saw[2];
/* The promotion: 0 before it, 1 once the mark is open, 2 once it has listed the stream, 3 with a survey in hand. */
byte step, leastEpoch, surveyedEpoch, surveyedEnd, attempts;

inline create(standby) { epoch = 1; isStandby = standby; cut = (standby -> NO_CUT : 0) }
inline learn() { leadersEpoch = epoch; isStandbyToLeader = isStandby }
inline byMirror() { assert(!isPromoted) }

#define mirror(m) \
  :: d_step { !saw[m].has && (epoch == 0 || (leadersEpoch > 0 && isStandbyToLeader)) -> \
       saw[m].has = true; saw[m].epoch = leadersEpoch; saw[m].end = end; printf("> mirror %d looks\n", m) } \
  :: d_step { saw[m].has && saw[m].epoch == 0 && epoch == 0 && (!markIsOpen || BREAK == REGISTRY_CREATES_FOR_ANY_MIRROR) -> \
       byMirror(); create(true); saw[m].has = false; printf("> mirror %d creates the stream\n", m) } \
  :: d_step { saw[m].has && saw[m].epoch > 0 && saw[m].end == end && end < MAX_END && \
       (saw[m].epoch == leadersEpoch || BREAK == IMPORT_NAMES_NO_EPOCH) -> \
       byMirror(); end++; saw[m].end++; printf("> mirror %d imports\n", m) } \
  :: d_step { saw[m].has && saw[m].epoch > 0 && epoch < MAX_EPOCH - 1 && (saw[m].epoch == epoch || BREAK == DELETION_NAMES_NO_EPOCH) -> \
       byMirror(); epoch++; saw[m].has = false; printf("> mirror %d deletes\n", m) } \
  :: d_step { saw[m].has -> saw[m].has = false; saw[m].epoch = 0; saw[m].end = 0 }

init {
  do
  mirror(0) mirror(1)
  :: d_step { leadersEpoch < epoch -> learn(); printf("> the leader learns epoch %d\n", epoch) }
  :: d_step { epoch == 0 && (markIsOpen || BREAK == NEW_STREAMS_ARE_OPEN) -> create(false); printf("> an application creates the stream\n") }
  :: d_step { leadersEpoch > 0 && !isStandbyToLeader && end < MAX_END ->
       assert(markIsOpen && end >= cut); end++; printf("> an application appends\n") }
  :: d_step { step == 0 && !isPromoted && attempts < 2 ->
       attempts++; markIsOpen = markIsOpen || BREAK != LISTING_BEFORE_THE_MARK; step = 1; printf("> a promotion begins\n") }
  :: d_step { step == 1 && epoch > 0 -> markIsOpen = true; leastEpoch = epoch; step = 2; printf("> it lists the stream\n") }
  :: d_step { step == 1 && epoch == 0 -> step = 4; printf("> it lists no stream\n") }
  :: d_step { step == 2 && leadersEpoch >= leastEpoch ->
       surveyedEpoch = leadersEpoch; surveyedEnd = end; step = (isStandbyToLeader -> 3 : 4); printf("> it surveys the stream\n") }
  :: d_step { step == 3 ->
       if :: surveyedEpoch == epoch -> epoch++; isStandby = false; cut = surveyedEnd :: else fi;
       leastEpoch = epoch; step = (BREAK == LEADER_IS_NOT_TOLD && !isStandby -> 4 : 2); printf("> it asks to open the stream\n") }
  :: d_step { step == 4 -> markIsOpen = true; isPromoted = true; step = 0; assert(!isStandby); printf("> the promotion ends\n") }
  :: d_step { step > 0 -> step = 0; printf("> the promotion breaks off\n") }
  od
}
