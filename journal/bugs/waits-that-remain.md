# Waits that remain beside a full disk or a cut link

**Found by** a review of the known issues of 70ac8b2b. None of these is fixed, and each has a test in `FrozenStreamIssues` that is expected to fail.

**A full member that lags cannot stand in.** With another member dead, a restarted leader serves no reads. The review suggested that the full member confirm reads. It does already, and a leader that runs on serves them.
A restarted one does not know whether its last append was committed. If it hid that append, it might hide an acknowledged event. If it showed it from its one disk and then died, the other two could elect a leader without it.
A reserve for catching up would cover only a backlog that fits in it. What is left to try is serving reads without a committed mark when the sealed commit point is the end of the log. That changes a rule of replication, and was not attempted.

**No fix was attempted for these:**

- A sole owner whose process restarts waits for witnesses that are down.
- It also waits for witnesses that hold its last events and reach only the registry.
- A stream at factor 1 does not move to a node that its owner cannot reach. The wave now [names the link](drain-never-ends-beside-a-cut-link.md).
- A dead node is not retired while [no answer of the registry can reach one of its peers](retirement-waits-for-an-unanswered-peer.md).
