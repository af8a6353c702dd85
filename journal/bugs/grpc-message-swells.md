# One gRPC message, with no token, killed a node

**Found by.** The outside review of `90fe847`.

**What.** A gossip request of 17 MiB, made of empty unknown fields, ended a node with `OutOfMemoryError`. With a token, BatchAppend did it with millions of empty events.

**Cause.** Every method took 17 MiB, and only the encoded bytes were charged. Protobuf then built the whole message, unknown fields included, at up to a hundred times that size.

**Fix.** Only the two appends take more than 4 KiB. Only the values of what a call keeps are kept, without unknown fields. `EventsMessage` parses an append's events one at a time, and stops when the append is too large or its call is evicted.

**Test.** `SwellingMessagesTest`.

**Cost.** An append's bytes are walked twice more. An event with over 100 fields and properties is refused.
