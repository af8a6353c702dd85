# An operator's certificate could forge the audit trail through a relay

**Found by** an outside test of the operator's tools, by a model.

**What.** A client with an operator's certificate had one node relay it to another, and greeted as a node's own client. It could then name any caller, and its erasures were not noted.

**Cause.** The far node sees only the relay's certificate, and the relay passed the claim on unchecked.

**Fix.** A relay clears that claim unless its caller has a node's certificate. A node of 0.4.0 still passes it on, until it is upgraded.

**Test.** `RelaysTest.onlyANodeIsRelayedAsANodesOwnClient`.
