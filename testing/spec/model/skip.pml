/*
 * A mirror's skip over a gap in one stream of a standby (StandbyNote.Skip, StandbyStream.settleSkip and Promotion). A mirror notes the new
 * first position in the record, and then imports one stand-in and one event in that epoch, at any later time. The leader learns the record
 * late. Whoever finds a note that the first position does not cover changes the retention first, which the leader proposes from what it
 * then shows. A promotion drops the note as a mirror replaces it.
 *
 * The leader never shows a stand-in, and never shows no event.
 */
#define NOTE_IS_DROPPED_UNFENCED 1
#define FENCE_IS_TRUSTED_TO_RECORD 2
#define IMPORT_UNDER_ANOTHERS_NOTE 3
#ifndef BREAK
#define BREAK 0
#endif

#define MAX_END 5
#define MAX_EPOCH 8

typedef Record { byte epoch; byte first; byte skipTo }
Record registry, leader;
/* The log. The stand-ins lie below the position keptFrom. */
byte end = 1, keptFrom;
/* What each party saw, and its step: 0 before a look, 1 after it, 2 with a fence proposed, 3 with that made, 4 fenced, 5 with its note made. */
typedef Party { byte step; Record saw; byte end }
Party party[2];

#define shownFrom(r) ((end > r.skipTo && r.skipTo > r.first) -> r.skipTo : r.first)
#define rests(p) (party[p].saw.first < party[p].saw.skipTo)
#define isCurrent(p) (party[p].saw.epoch == registry.epoch && registry.epoch < MAX_EPOCH)

inline copy(to, from) { to.epoch = from.epoch; to.first = from.first; to.skipTo = from.skipTo }
inline look(p) { copy(party[p].saw, leader); party[p].end = end }
inline check() { assert(shownFrom(leader) >= keptFrom && shownFrom(leader) < end) }
inline note(p, position) { registry.epoch++; registry.skipTo = position; copy(party[p].saw, registry) }

#define acts(p) \
  :: d_step { party[p].step == 0 -> look(p); party[p].step = 1; printf("> %d looks\n", p) } \
  :: d_step { party[p].step == 1 && (!rests(p) || BREAK == NOTE_IS_DROPPED_UNFENCED) && isCurrent(p) -> \
       note(p, party[p].end + 1); party[p].step = 5; printf("> %d notes a skip\n", p) } \
  :: d_step { party[p].step == 1 && !rests(p) && isCurrent(p) -> note(p, 0); party[p].step = 0; printf("> %d drops the note\n", p) } \
  :: d_step { party[p].step == 1 && party[p].saw.skipTo == party[p].end + 1 && BREAK == IMPORT_UNDER_ANOTHERS_NOTE -> party[p].step = 5 } \
  :: d_step { party[p].step == 1 && rests(p) && party[p].saw.epoch == leader.epoch -> \
       party[p].saw.first = shownFrom(leader); party[p].step = 2; printf("> the leader proposes a change for %d\n", p) } \
  :: d_step { party[p].step == 2 && isCurrent(p) -> \
       registry.epoch++; registry.first = party[p].saw.first; copy(party[p].saw, registry); party[p].step = 3 } \
  :: d_step { party[p].step == 3 && leader.epoch == party[p].saw.epoch -> \
       party[p].step = (end == party[p].end && (shownFrom(leader) == leader.first) || BREAK == FENCE_IS_TRUSTED_TO_RECORD -> 4 : 0); \
       printf("> the leader answers %d\n", p) } \
  :: d_step { party[p].step == 4 && isCurrent(p) -> note(p, 0); party[p].step = 0; printf("> %d drops the note\n", p) } \
  :: d_step { party[p].step == 5 && party[p].saw.epoch == leader.epoch && party[p].end == end && end + 2 <= MAX_END -> \
       keptFrom = end + 1; end = end + 2; party[p].step = 0; printf("> %d imports\n", p); check() } \
  :: d_step { party[p].step != 0 -> party[p].step = 0 }

init {
  do
  acts(0) acts(1)
  :: d_step { leader.epoch < registry.epoch -> copy(leader, registry); printf("> the leader learns epoch %d\n", leader.epoch); check() }
  od
}
