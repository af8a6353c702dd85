# gRPC appends waited for another stream's dead node

**Found by** an outside test of the clients and connectors, at 70ac8b2b.

**How it showed.** A client sent 1,000 appends a second to a stream whose node was dead. Of its 247 appends to a sound stream, 201 took over 2 s. Eight such calls on one connection stopped every other call on it.

**Cause.** A BatchAppend was held back once 4 MiB were unanswered, whatever they waited for. The bytes that a call had not been granted again were also withheld from its connection's window.

**Fix.** A stream that has served nothing for 2 s no longer counts towards flow control. That holds for up to half of the node's memory for gRPC. A first version [dropped their appends](bulk-grpc-appends-were-shed.md) instead. The connection's window is refilled as input arrives.

**Tests.** `StalledStreamTest`.

**Cost.** A backlog beyond that memory still holds back the whole call. Each newly stalled stream counts for its first 2 s, so more than 2 MiB a second to ever new dead streams still holds a call back.
