# The example gateway posted twice, or denied a stored post

**Found by** an outside test of the connectors, at 70ac8b2b.

**How it showed.** With `"id": null` and three deaths of its node, 31 of 10,120 messages were stored twice. With a node's answers lost for 75 s, a post was answered "refused", and was in the channel afterwards.

**Cause.** The default for the id applied only if the field was absent, so a node made a new id for each attempt. The loop of attempts threw its last error, and forgot that an earlier one had left a doubt.

**Fix.** `Cluster.append` gives each event an id itself, since it is what repeats the request. After any attempt in doubt it fails only as "unknown", and names the id.

**Tests.** The first two cases of `gateway.test.js`.

**Cost.** None.
