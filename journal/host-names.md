# Host names, and when the next server may restart

## The problem

A rolling restart in which each node came back at a new IP address stopped a stream at factor 3 for 30.5 s. Peers look a name up just when its server stops, and the JVM then caches the old address for 30 s.
The registry also looked names up on the loop that carries Raft: with one name that took 5 s to fail, no stream could be created for 21 s of 60. Clients, peers and the registry each had their own parser and way to connect, and all used only a name's first address.

## Options

| option | outcome |
|---|---|
| `-Dsun.net.inetaddr.ttl=1` in the launcher | 30.5 s became 1.1 s. It helps neither an application's client nor a server that is started in another way, and failed lookups stay cached for 10 s. |
| Netty's DNS resolver | Not built. The client has no Netty, and it would pass over the system's name services. |
| One `Dialer` over `InetAddress`, with the cache set from code | Chosen. |

A short cache is not enough by itself. The address of a deleted pod swallows packets, so an attempt that began just before the name changed hangs until its timeout: 2 s for a peer and 5 s for a client.
The dialer therefore looks the name up again every 250 ms while it waits. Lookups of one name are shared, which bounds the threads, and lets a caller that gives up after a second profit from a lookup that takes two.

A library cannot shorten the cache of a JVM that has already made a lookup, and the JDK has no lookup that bypasses it. Such a client reaches a moved node through a [relay](relaying.md), unless every node moves within the same 30 s.

## Readiness

`/healthz` says that a node serves, which is long before it can stand in for a peer. Only its peers know whether it lags, so `/readyz` asks the registry, which has their reports.
A full status for each probe would cost the registry a pass over its census, so there is a small query for one node, which is asked only until the first yes. Staying ready also keeps an outage of the registry from emptying a load balancer.

## Measured

`RollingRestartTest` replaces three nodes and three members, by SIGTERM and then by SIGKILL. A round is an append, a read of it and its delivery to a tail. In two runs on four cores of a busy machine, none failed, and the slowest took 78 and 168 ms.
The load lagged by up to 45 ms; stolen processor time was not recorded. With the cache put back to 30 s and no relay, the test fails.
