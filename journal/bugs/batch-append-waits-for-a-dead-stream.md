# gRPC appends waited for another stream's dead node

**Found by** an outside test of the clients and connectors, at 70ac8b2b.

**How it showed.** A client sent 1,000 appends a second to a stream whose node was dead. Of its 247 appends to a sound stream, 201 took over 2 s. Eight such calls on one connection stopped every other call on it.

**Cause.** A BatchAppend was held back once 4 MiB were unanswered, whatever they waited for. The bytes that a call had not been granted again were also withheld from its connection's window.

**Fix.** A stream that has served nothing for 2 s no longer counts towards flow control. Such streams share a bound of their own. Beyond it the one that stalled first loses its waiting appends, and then its group is given up, which covers many dead streams with one append each. The connection's window is refilled as input arrives.

A shorter wait was rejected, since it would refuse a hot stream's appends during a promotion.

**Tests.** `StalledStreamTest`.

**Cost.** A writer with over 4 MiB outstanding gets timeouts after 2 s of an outage, or 10 s if it has only one stream, where it used to be held until its deadlines. Each newly stalled stream counts for its first 2 s, so more than 2 MiB a second to ever new dead streams still holds a call back.
