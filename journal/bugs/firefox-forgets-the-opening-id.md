# Firefox forgot where a tail from the end began

**Found by** an outside test of what the product assumes about other programs, at 70ac8b2b.

**How it showed.** An `EventSource` followed a quiet stream from its end, and its node was restarted. Firefox came back with no `Last-Event-ID`, and never got the three events that had been appended meanwhile.

**Cause.** The opening id came in a message without data. The standard says that such an id counts, but Firefox and the npm package drop the whole message. The example gateway had the same line.

**Fix.** The message is named `start`, and has the field `data` with no colon and no value. To a standard parser that is empty data.
The first idea was `data: {}`. It would have broken every script that takes a line beginning with `data:` for an event, and two of our own test readers are such scripts.

**Tests.** `HttpTest.aTailFromTheEndGivesItsFirstIdInAMessageThatHasDataAndIsNoEvent`. The watchers of `gateway.test.js` now follow Firefox's rule.

**Cost.** A reader that uses a full parser and ignores the names of messages meets one with empty data.
