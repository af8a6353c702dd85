# Three fixes refused more than they needed to

**Found by** an outside test of the fixes for stalled streams, readiness and reads from a time. 70ac8b2b passes all three cases.

**How it showed.** Of 1,000 pipelined gRPC appends of 40 KB to one stream, 896 failed in a clean restart of its owner. A node that had caught up stayed unready for as long as a peer was down. And one event that was 1 ms out of order, near the end of 400,000, had every backward read from an early time refused.

**Cause.** `BatchAppendCall.shedStalled` drops appends though no other stream waits. `Availability.heedLastReport` keeps a dead peer's last word after its streams have new leaders. `TimeLookup` never goes back to halving once it has met a fallen time.

**Fix.** Giving a call that writes to one stream 10 s instead of 2 s was not enough. Each then got a design of its own, and these files name the tests and costs: [appends](bulk-grpc-appends-were-shed.md), [readiness](caught-up-node-is-never-ready.md) and [reads from a time](read-from-a-time.md).
