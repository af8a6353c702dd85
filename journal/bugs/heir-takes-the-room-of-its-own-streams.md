# An heir took the room that its own streams needed for their ids

**Found by** an outside test of [the handover in two steps](../handover-in-two-steps.md), by a model.

**How it showed.** A node with 128 MiB of heap was asked to prepare for a stream with 800,000 recent ids. It refused the appends of a stream of its own until it was no longer asked.

**Cause.** A stream may add ids only while it holds less than is free, and an heir's table counted as used.

**Fix.** What followers hold no longer counts against the streams that the node leads. A follower that is no heir gives it up within a quarter of a second once the budget is tight, and the bound on all of a node's memory still holds.

The other way was to have the heir give up at the first refusal. That append would still be refused, and the hot stream might then be handed to a node without its ids.

**Test.** `HeirsTest.andUntilThenRefusesNoAppendOfItsOwnStreams`.

**Cost.** While a node prepares, all its ids may exceed their budget. If it then does get the hot stream and has no room for both, it refuses the larger, as before.
