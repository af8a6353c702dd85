# Sets of tails behind a balancer

The Kubernetes Service has no affinity, so a `PATCH` of a set of tails reached the wrong node and got 404. Behind a stand-in for it, the example gateway lost all its tails nine times while six users joined. A worker's acknowledgements had the same fault.

| option | why not |
|---|---|
| `sessionAffinity: ClientIP` | It mends one balancer. Kubernetes also forgets an affinity when its pod is briefly unready. |
| A new set for each change, merged later | It needs nothing of the server, but helps only our own client, and not the feed. |
| Changes in the body of the request that opened the set | Many proxies send no answer on until the request has ended. |
| Forwarding over HTTP | A node's advertised HTTP address may be a port mapping or the balancer itself, and its certificate need not name what peers would call. |
| **Forwarding over the native port** | Taken. Nodes must reach each other there already. |

An id now begins with its node's number. Another node passes the request on with the caller's token, and the owner judges it as if it had come directly, so the channel grants nothing. It is sent at most once, since a repeat of "drop and add" would start a tail again. A released node would close the connection on the new request, so forwarding waits for cluster version 4. The cost is one more hop for most changes and acknowledgements, which was not timed.

## The Service in a large outage

With the registry and three of five nodes down, both survivors served but failed `/readyz`, so the Service had no endpoint.

`publishNotReadyAddresses` would have kept starting pods and those of dead machines in the Service, which makes the common fault worse for the sake of the rare one. A second Service helps only clients that take two addresses. So the probe is now `/readyz/fail-open`, which stays 200 on a cut-off node that reaches some peer and not the registry. A node that is alone, or that the registry knows to be isolated, is still taken out.

The price is that two nodes which are cut off together stay in the Service, and count as ready for the disruption budget. They cannot tell their case from the outage. They close each connection that they fail, so a retry can go elsewhere.
