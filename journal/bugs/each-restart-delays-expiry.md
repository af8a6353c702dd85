# Each restart delayed expiry by up to half a second

**Found by** an outside test of retention. After ten clean restarts of its node, an event showed for 3 to 5 s beyond its limit.

**Cause.** The node reported its clock at the moment when it asked the other machines for their timers. So the report held what had been confirmed a heartbeat earlier, and the next boot added only the time since the report.
A crash lost as much, and so did the reading that is saved during an outage of the registry.
A cold start lost 0.2 to 0.3 s more, between the registry's answer to the boot and the first question.

**Fix.** The answer to a boot's first report says how long the start took. The report and the save follow the peers' answers by 10 ms. If the registry's answer confirms much more than the report held, the node reports again. A node that stops waits for that.

**Not chosen.** Reporting the unconfirmed reading would let a fast timer gain with every restart.

**Wrong guesses.** The stale report is the whole cause: with only that mended, real processes were still 3.4 s late. A query can measure the start: it sees the registry's clock as of the last command, and left 2.9 s.
A node that stops can ask its peers once more. Its links are closed by then, so the registry confirms its last reading.

**Test.** `ExpiryTest.norTenRestartsOfIt`.

**Cost.** A node with no peer sends two reports for each heartbeat, and a stop takes one more round trip.
