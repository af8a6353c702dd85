# Making a delayed deletion harmless

**The problem.** A proxy held a `DELETE` for 20 s. Its caller gave up, deleted directly and appended, and the first request then took the new event. A held `PUT /retention` did the same, by putting a low count back.
[No node can tell](bugs/held-up-request-looks-new.md) such a request from a new one, so at `fc342921` this was a known issue, with an optional condition as its workaround. That left the plain call, which most people make, able to lose events.

## Options

All were reasoned, and only the chosen ones built.

| option | |
|---|---|
| A time or a one-use ticket in each request | A time needs the caller's clock. A ticket needs the same first request as a condition, and state besides. |
| `expected_position` for both calls | Chosen for `DELETE`. It is not enough for limits: if the held request lands after the caller's second change but before its next append, the position still holds, and the low count then takes every later event. |
| The limits that are to be replaced | Limits can be set and set back, and a caller that settles its doubt by setting what was there already changes nothing to compare. |
| A version of the limits alone | The best for callers, since moves would not disturb it. But it would live in the stream's record, whose bytes released clients read. |
| The record's epoch | Chosen for `PUT`. Every change that is answered raises it already, even one that changes nothing. The cost is a 409 for a caller that races a move. |
| `If-Match` and 428 | HTTP's own form. Appends already name their condition in the body and get 409, and one style is easier to learn. |

A truncation names its position, and so needs nothing more. Stock gRPC clients can add nothing, so a Delete waits for two pings, as an Append does. That stops one that a TCP proxy held, but not one that an HTTP/2 proxy did.

## A wrong guess

The client could already limit a change to one epoch, and passing the caller's epoch to that looked like the whole job. But a leader must end a move before it can close a stream, and that takes an epoch.
Every `PUT` to a moving stream would have restarted the move and then met a conflict with itself. Following any epoch that leaves the limits alone is unsafe, since that is just what a caller's second, empty change looks like.
So such a request is *exclusive*: the leader says whether this very request made the next epoch, and only then does the client carry the condition over (`ExpectedEpochTest`).

## The check for a suspended machine

It was repeated each time that a change lost a race, which at a node cut off from its peers [outlasted the request](bugs/suspended-machine-runs-an-old-delete.md). A change with a condition is now checked once.
Dropping the check altogether would lose no event, but would break the promise that a node begins no change whose time has run out.
