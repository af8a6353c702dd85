# Events that are held up on their way

**Problem.** A replica dates an event by its arrival. [A cut of 3 s](breaking-the-speed-round.md#promise-51-was-broken-by-lateness-and-not-by-a-loss) made an event expire 3.4 s late once that replica led. A pause of the replica, a queue on a narrow link and a held-up piece of a copy do the same. The sender had measured that time, so the promise does not excuse it.

| option | why not, or why |
|---|---|
| The leader sends the age again after a late acknowledgement | This was the first idea. But a leader retires once its follower counts as down, and then drops the answer. The second message can be held up too, so it needs an answer of its own, and the peers' protocol changes. |
| Votes and marks carry ages, and each member takes the older | It costs nothing until a ballot changes. But it fails if both followers were held up and the leader later dies, and marks from before a crash cannot be turned into ages without reading their events. |
| Drop a frame that looks late, so that it is sent again with ages | It is trivially safe. But a link with a standing queue would carry nothing, just when it is needed. |
| Date an event at once by the sender's timer in its frame | A sender whose machine has stood still looks the same, and its events would go early by that long. |
| **Note the late events, and date them again when a later frame has shown the sender's timer** | It needs no new message and no new record, so it works beside the last release too. |

**The rule** (`LateArrivals`). A frame's lag is the receiver's age clock less the sender's timer. Events of a frame with 300 ms more than the usual lag are noted. Once the link is prompt again, they gain the lesser of two measures: how far the lag had risen, and how far it has fallen since.
The first is too long if the receiver's timer ran fast or the sender's stood still. The second is too long only if the sender's ran fast. So this is the rule of [ages](ages.md), the lesser of two measurements.
A timer that stands still and then catches up would pass both. A reviewer raised that, and pongs expose it: the part of a pong's lag that exceeds its round trip is no holdup. Only a jump between the event and the next pong is missed, and the sender's own age clock misses that too.
The model of expiry lets any leader find any event expired at any time, so it did not change.

The new birth is written as ordinary marks, which the journal already keeps in one batch. Only marks of the present boot are changed. A note is forgotten when the log is cut there, or the copy leaves, since other events may take those positions.

**Cost.** A prompt frame costs one reading of the clock, and its entries a comparison. A loop notes up to 40,000 runs of events, and dates 10,000 a second again. Streams with no age limit may get one later, so they are noted too, but only 10,000 of them, and 500 a second are dated. None of this was timed.

**What is left.** The holdup is not made good if the sender is never heard from afterwards, if the replica crashes first, or if those are the first frames that it ever had from that peer. [Ages in votes](bugs/held-up-event-outlives-its-sender.md) were added later for those cases. A link that is always long delays every event by its length, which no two timers can measure.

**Tests.** `HeldUpEventsTest` holds events up by cuts, by pauses and in a copy, and requires each to go within a second and none early. Its cases of a real holdup fail without the rule. `LateArrivalsTest` has the wrong timers. `RandomHoldupsTest` draws holdups and steps of clocks, and passed 60 seeds.
