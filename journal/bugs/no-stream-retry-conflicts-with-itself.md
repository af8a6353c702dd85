# A "no stream" append was told that it lost to its own event

**What.** A gRPC append that recreated a deleted stream was repeated after its id had been forgotten, and met a conflict.

**Cause.** The leader recognises an old retry by the events at its expected position, and was asked only about position 0.

**Fix.** It is asked about the position where the last deletion left the stream.

**Test.** `StreamsTest`.

**Cost.** None.
