# The last check of the growth round

A model that wrote none of the product ran each check once, on a 32-core virtual machine that other work shared. It changed no limit, timing or seed. Every replay is named below.

**No run showed a lost or altered event, or a wrong answer.** The promise check broke promises about time, and two fault runs found a link that never came back.

## Results

| check | commit | seeds | cores | result |
|---|---|---|---|---|
| `bin/check-promises`, whole: 179 episodes in four parts | 4a9c1e128 | 1100101 | 5 each | **Broke** 12, 28, 34, 40, 51, 57, 69, 101 and 164. It also printed 2, 25, 149 and 150, by its own mistakes. |
| `faults run --extended --secure --rate 2000`, 26 episodes | e8cada800 | 1100201 | 10 | **Failed** RECOVERY in its eighth episode. |
| The same, with 20 episodes that had not been played | e8cada800 | 1100202 | 10 | **Failed** RECOVERY in its sixth. |

## The link that never came back

In both runs a node was killed and restarted. It and one peer then stayed unreachable to each other until the run gave up, three minutes later. About 3,000 streams stayed degraded, and every other promise held.

The second time, a heap dump of the peer showed a link that was neither open nor failed, on its first attempt after the kill. A mock listener showed how. The dying process still accepts the connection, the TLS greeting fails and closes the channel, and setting a socket option then throws into a future that nobody reads. Only secured clusters had this fault.

## The promises that broke at 4a9c1e128

The four parts made 3.4 million attempts to append on their main clusters. Each part kept its five cores about 85% busy, and the README asks for six. Promises 21, 37, 132 and 157, the flooding token, held.

| promise | what happened | cause |
|---|---|---|
| 12, 34, 164 | 905 of 1.3 million HTTP answers took 2.3 to 4.2 s. | Cold nodes on busy cores. Each case came within 25 s of a node's start, or in the first seconds of a cluster's load. A fresh node spent 354 ms of processor time on its first gRPC append, on a loop that HTTP shares, and 12 ms on its second. |
| 101 | Seven requests were late or refused in the first seconds of an upgrade's cluster. | The same. They came before any node was upgraded. |
| 28 | One read was refused, 17 s after all nodes had returned from a power cut. | The same. The median request took 0.3 s just then. |
| 57 | Running nodes ended about 1,550 gRPC calls. | All but 35 were a cut-off node's documented UNAVAILABLE. The rest are explained below. |
| 40 | A copy of 16 MiB did not end in 25 s while its stream was truncated three times a second. | The product. In turn on one loaded cluster, it took 24.8 and 25.7 s with truncations, and 6.9 and 10.8 s without. |
| 40 | A wave had not ended 60 s after a kill of everything. | The nodes took 25 s to serve, and a hot stream of 518,000 events was then half to two thirds copied. The wave was advancing. |
| 51 | An event that was held up on its way expired late. | A known issue at that commit, which has [since been fixed](held-up-events.md). |
| 69 | A leader that lost 15% of its packets kept its stream for 30 s. | Inferred from the code: a node counts as lossy only beside peers whose loops have not been late for ten seconds, and the cores were full. A replay on a quieter cluster held. |

**The subscriptions that were dropped after a heal are the Node.js client's doing.** A cut-off node sends GOAWAY. Node.js cancels every later ping on that connection, and grpc-js takes the failure of its next keepalive ping for a dead connection. So it ends all calls there, up to 10 s later. A mock server showed it: the call was dropped with both GOAWAY and keepalive, and with neither alone.

### The check's own mistakes

| printed | cause | change |
|---|---|---|
| 149, a message twice | Its pattern `m1m` also matched the checkpoint `eYYJZm1mQ…`. The stream, read afterwards, had each message once. | The pattern includes the quotes. |
| `flood_of_bytes` broke off | A node wrote more than the room that the episode was about to leave it, so the mount was refused. | It is tried again. |
| 25, a forgotten wave; and so 2 and 150 | That episode's operator lived on, and asked the next cluster at the same addresses for its wave, before that cluster had any. A loss is held against every earlier fault. | The operator ends with its episode. |

`slow_leader` could not be set up, since the stream's first member did not come to lead it. So 38 was not exercised.

## Changes to the check

It has six more promises, 165 to 170: the rebuild, buckets, maintenance, the TypeScript client and the mirror. Seven new episodes exercise them, and bad frames at a full native port.
