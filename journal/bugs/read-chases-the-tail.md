# A forward read of a busy stream went on until it had its limit

**What.** Only an empty page says that a stream has no more. So a read of 500 events, on a stream that had 20 and gained one in every round trip, took 480 more round trips.

**How found.** A fault run on a very busy machine failed AVAILABILITY on one read of a warm stream, with a limit of 513, that took 5.3 s while no append to a settled stream
took 2.5 s. That read was not traced: the cause was found in the code, and `ReadTest` shows it.

**Now** a forward read that has had three pages asks once where the stream ends, and stops there. A flag on the page would be cheaper, and would spare every short read its
empty page too, but changes the protocol.
