# A revoked token kept working while it flooded the registry

**Found by.** The outside review of `90fe847`.

**What.** An admin of one prefix kept hundreds of dry runs open, was revoked, and went on appending for as long as it flooded.

**Cause.** A node fetches the tokens with a query, which waited in the registry's one queue behind the dry runs until the node had given up.

**Fix.** That query has a thread of its own. Dry runs and listings have two others, with a short queue from which those that have waited 3 s are dropped. A node passes on only 8 of them at a time for tokens that are not the cluster's admin.

**Tests.** `SeparateQueriesTest`, `AdminProxyTest.onlyAFewScansAreOpenAtATime`.

**Cost.** Many dry runs or listings at once are refused, and retried.
