# A gRPC read showed a stream that was being created anew as there and empty

**Found by.** A tester who attacked the clients and connectors.

**How it showed.** With no fault, in about half of the tries. A stream was deleted, and an append created it anew during a read from its start. The read ended well with no events, though the stream went straight from "not found" to one event.

**Cause.** A read that finds no events asks in a second request whether the stream exists. It allowed for an append between the two only if the stream began at position 0.

**Fix.** If the second answer shows events in the range that was asked for, the read begins again. Otherwise that answer alone decides (`ReadCall.finishEmpty`).

**Test.** `ReadCallTest`.

**Cost.** One more read in that race. After eight in a row the call is refused.
