# Warming up for a wave

**Problem.** Every wave began with its worst five seconds. A node that has only served factor 1 has never loaded the classes of a move, and its compiler
has left out every branch that replication takes. In the first 8 s of a wave, one node's loop spent 86 ms linking, 94 ms interpreting and 304 ms in
lightly compiled code, and its compiler 3.2 s. On separate machines, new nodes that were handed streams while cold kept appends waiting for up to 6 s.

**Options.** Hearthline's load at scale 0.05 with a paced wave, on a quiet 32-core machine, one run each.

| | append p99 of the wave's worst 5 s | of the whole wave | compilers' cores in its first seconds |
|---|---|---|---|
| Nothing | 27 ms | 10.7 ms | 7.6 |
| A rehearsal at start | 15 ms | 8.4 ms | 4.5 |
| That, and no speculation on untaken branches (`PerMethodTrapLimit=0`) | 21 ms | 10.8 ms | 3.5 |
| An ahead-of-time cache | not tried: Java 25 cannot keep linked lambdas in one under ZGC | | |
| Only the quick compiler | on one core, the loop took half as much again | | |

**Chosen:** the rehearsal. A starting node runs a five-node cluster of the simulator in memory, on a thread of its own, through four waves and a
failover (`Rehearsal`). The simulator already runs the very classes that the server does, so this took 70 lines.

**The price.** About five seconds of one core at each start, [once the node is proven](restarting.md), which a one-core node takes from its clients; `--no-warm-up` saves it. The server's
process now holds the simulator's classes. Sockets are not rehearsed: a node's first link to a peer still holds its loop for up to 50 ms.

**Later.** On a loaded node of one core the rehearsal gave appends a p99 of 9 s. It now pauses while the node has work and the machine has no idle core (`SpareTime`), and no longer keeps the node from being ready.
So a small node that is restarted under load may meet its next wave cold.

## Without the simulator

**Problem.** Because of the rehearsal, the command line depended on `testing/sim`. Every archive carried 9,500 lines of checks and faults, and a stricter check in the simulator changed what each node does at its start.

| option | |
|---|---|
| Drop the rehearsal | It gives back the gain above. |
| Move the simulator's cluster out of `testing/` | Its hosts, disks and connections call the checks at every step, so two thirds of it would move. Only the label would change. |
| Rehearse on a real cluster over loopback | It needs ports, files and real seconds, and a node would hold five more nodes' threads. |
| **A small cluster in memory, with no faults or checks** | About 400 lines in `server.warmup`, over the `MemoryDisk` and `MemoryStore` that the modules already have. It is a second implementation of `Host`, but has no rule of its own. |

The script is the same. Both were played in a fresh JVM, once each, on a shared machine:

| | on the simulator | now |
|---|---|---|
| Classes loaded of `node`, `storage` and `protocol` | 919, 405, 600 | 916, 409, 597 |
| Appends, promotions and elections | 4,724, 471, 1,134 | 4,810, 436, 1,020 |
| Seconds | 9.0 | 6.5 |

Of the nodes' 46 counters that the old run raised, the new one misses only `leaders_deposed_total`, which was 1. A wave after the new warm-up [is no slower](one-admission.md#what-it-cost).

## Classes

The rehearsal leaves out the server's and the disk's classes, so a loop still read jars in a wave's first seconds. The warm-up now first loads and verifies every class of the four modules that a loop runs (`ClassPreloader`). That was not timed.

**The command line's start** is mostly the loading of classes too. These are seconds of processor for one `append`, three runs each in turn, on a crowded machine:

| | |
|---|---|
| The JDK's own archive | 1.26, 1.27, 1.28 |
| An ahead-of-time cache | 0.79, 0.77, 0.80 |
| A static archive of classes | 0.78, 0.70, 0.73 |
| **A dynamic archive** | 0.81, 0.86, 0.86 |

The first two need a training run against a cluster, and a step of 5 s. The JVM makes and renews the last by itself, so `append` and `read` use that. The parser's classes are of too old a format for the ahead-of-time cache.

## Idle streams

A node with cores and heap to spare now also moves 8,000 idle streams, so that a move's code is optimized and not only loaded. [what-a-move-costs-a-node.md](what-a-move-costs-a-node.md) has the gain and the price.

## HTTP and gRPC

**Problem.** The rehearsal left both out, and [their first requests took seconds](bugs/first-http-and-grpc-requests-take-seconds.md) on busy cores. These are the milliseconds of processor time that the APIs' threads spent on a node's first request of each kind, in one run each on a crowded machine:

| | cold | warmed up | a second request |
|---|---|---|---|
| An HTTP append | 104 | 11 | 5 |
| An HTTP tail | 48 | 9 | 10 |
| A gRPC BatchAppend | 360 | 16 | 10 |
| A gRPC read | 22 | 11 | 10 |

| option | |
|---|---|
| Preload the jars of Netty, Jackson and protobuf | Not built. Most of their classes are never used, and it links no lambda. |
| Send requests through the node's own port | Not built. They would need a token and a cluster that answers, and could store nothing. They could begin only once the node serves. |
| Serve them from the rehearsal's cluster | Not built. That takes 3 s to set up, and `--no-warm-up` would skip it. |
| **A second instance of the APIs on loopback, over a stand-in for a node** | It needs nothing, so it runs while the node replays its journal and waits for the registry. |

It runs under `--no-warm-up` too, since any node that serves HTTP pays for it anyway. Only the tests' own clusters skip it. It does not cover TLS, nor the loop's own first append, which takes over 100 ms.

`bin/check-promises --seed 1100103 --episodes kill_node,calm --minutes 1.5` ran on four cores of a crowded machine. Before, 145 of 17,542 HTTP answers were late, and promises 12, 28, 34, 57 and 164 broke. Afterwards none of 14,897 was late, and all held. That is one run each, and the first played two restarts where the second played one.

## One core

**Problem.** The rehearsal paused while a node had clients and no idle core, and a node with one core never has one. So it [met its first wave cold](bugs/wave-copies-while-appends-are-refused.md#cold-code). In the outside test, the hot stream's owner had rehearsed for 1.8 s when its wave began, and its idle peers for 8.8 s. With the compilers' part, the whole takes one core 12 to 22 s.

| option | |
|---|---|
| Go on while no serving thread wants a core for over 60% of its time (`ForegroundLoad`) | The owner reached 2.8 s, and 1,820 appends were refused. Beside 4,000 appends a second it gains 0.6 s in 10 s. **Kept**, since a node that restarts has nothing else. |
| Run it at idle priority | Not built. A thread that starves would hold up class loading and the collector's handshakes. |
| That, and a new node rehearses for up to 20 s before it joins | On a crowded machine the end was left over, and ran beside the clients. 12,735 were refused. |
| **The same, for up to 30 s** | See below. |

The outside test ran 18 times on each commit, six at a time and in turn, on a machine with nothing else to do. The load's worst lag was 5 to 36 ms, so these show no target met.

| | runs that passed | slowest append of a run: least, median and most | appends refused |
|---|---|---|---|
| Before | 14 | 499, 840 and 3,941 ms | 4,152, in two runs |
| After | 18 | 138, 280 and 495 ms | none |

**The price.** A new node with one core joins 10 to 30 s later. A node that restarts does not wait, because its streams would.
