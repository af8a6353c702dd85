# A candidate could adopt a log other than the one that was voted

**What.** A candidate copies the best log from its voter, piece by piece. The first rule let the voter serve while its promise
equalled the candidate's ballot, since only that ballot's leader could then change its log. But the voter can be rolled back, follow
an older leader, and promise the same ballot again when the request is repeated. The candidate then cuts committed entries to match it.

**How found.** By the model, on three nodes with three ballots, after 2 million states (`SOURCE_CHECKS_PROMISE_ONLY`).

**Fix.** The request names the point that was voted, and the voter serves only a log that has it (`Acceptor.fetch`). The promise need
not be checked at all.

**What it taught.** With old disks, a promise says nothing about the past. A point names a whole prefix, so check the thing itself.
