# Appends whose caller had gone locked everyone out of HTTP and gRPC

**Found by.** The outside review of `90fe847`.

**What.** With one node down, a token sent another node 170 MB of appends for the dead node's streams, and hung up. Everyone's requests then got 503 for a minute.

**Cause.** The node's own client has one bound on bytes in flight. An append kept its part until its deadline, though the port's budget, which tells callers apart, had long let go of it.

**Fix.** A waiting call ends as soon as its `Consent` is withdrawn, which it is when its caller hangs up or is evicted. So a caller holds no more in the client than the ports allow it.

**Test.** `ConsentTest`.

**Cost.** None.
