# Each restart delayed expiry by up to half a second

**Found by** an outside test of retention. After ten clean restarts of its node, an event showed for 3 to 5 s beyond its limit.

**Cause.** The node reported its clock at the moment when it asked the other machines for their timers. So the report held what had been confirmed a heartbeat earlier, and the next boot added only the time since the report.
A crash lost as much, and so did the reading that is saved during an outage of the registry.

**Fix.** The report and the save follow the peers' answers by 10 ms. If the registry's answer confirms much more than the report held, the node reports again. A node that stops waits for that.

**Not chosen.** Reporting the unconfirmed reading would let a fast timer gain with every restart.

**Wrong guess.** A node that stops can ask its peers once more. Its links are closed by then, so the registry confirms its last reading.

**Test.** `ExpiryTest.norTenRestartsOfIt`.

**Cost.** A node with no peer sends two reports for each heartbeat, and a stop takes one more round trip.
