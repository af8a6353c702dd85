# Last events, and telling a tail of a truncation

A trial found that a list of 200 channels took 200 more reads for its previews, and that clearing a channel left its messages on open screens.

## Truncations

The first plan was a new message from the leader. None was needed: a leader already sends its tails the stream's record whenever that changes, and a truncation is a change of the record. The client had dropped it. So nodes send exactly what they did, and released clients see no difference.

- The client tells only once the tail is past the deleted events. Some that were read before the change can still arrive after the record, and would come back onto a cleared screen.
- It also tells at each opening, since a subscriber may have been away.
- Over HTTP it is sent only on request. The released example gateway took any unknown message for an `open`, and would have lost its position.
- Two shared subscriptions that become one may have heard different amounts, so the one that ends is first told what the other knows.
- `EventCursor.poll` first returned early, and empty, on a truncation. That would have broken programs that take an empty poll for a timeout, so it now goes on waiting.

The simulator checks that what a tail is told is true, rises, and is never ahead of the tail, and that every tail has heard of the last answered truncation in the end. Two planted bugs are caught, by seeds 4 and 15. Seeds 660001 to 660200 pass.

Limits on age and count are not told. They have no moment of change, and a subscriber can apply them itself.

## Last events

`Head.Found` is a record that released programs match on, so the event comes in a type of its own. It is read at the head's own end, in a second round trip, so the two always agree. A thousand events could take a gigabyte. So at most 64 are read at a time, each is charged as it arrives, and once 4 MiB are in an answer the other streams fail as refused, which callers already retry.
