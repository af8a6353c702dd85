# Limits and shares for tokens

## The problem

One token's 48 history readers took another token's append p99 from 18 ms to 1,653 ms, and no metric named the caller. Nothing limited a token's rate.

Each HTTP connection has a worker that parses bodies and writes JSON, and below eight cores all have the same one. An append waited there behind 48 pages of a megabyte. On the native port it waited behind those pages in the event loop.

## The design

Each token has one `Quota` on each node. All three APIs charge it before they do anything for a request, so a refusal is certain to have stored nothing.

| choice | other options |
|---|---|
| A limit is for each node. | One for the cluster needs messages between nodes, and an answer to what happens in a partition. |
| A bucket may go into debt. | A page's size is known only afterwards, and an append that is larger than the limit could never pass. |
| Only large requests take turns, and only while another token is active. | Turns for every request would let 25 reads of a dead node's streams stop all of a token's reads. Turns for a lone token would slow backups and exports for nobody's sake. |
| A turn ends after 250 ms at the latest. | A read of a stream that is down would keep its room until its deadline. |
| Large JSON has threads of its own. | With turns alone an append would still wait for one page of each token. |
| The limits are a flag in a token's last byte, and the list has them only for those who ask. | A new reply would have had to be added to the registry's rows, gossip between nodes and backups. A client of 8f5231ee does not ask, and gets the old bytes. |
| `token create` makes the token and then limits it. | One command would need a second form of a logged request. Nobody has the secret in between, and a failure revokes the token. |
| Metrics give a token's id. | Any token may read the metrics, and names may be those of customers. |

## What it gains and costs

Three secured nodes, their registry and the load shared four cores, on a machine that was busy with other work. One token read pages of 1,000 events of 1 KB from 48 threads. Another appended 50 times a second over each of HTTP and the native port. Each figure is one run of 8 s, after a round to warm up.

| | before | after |
|---|---|---|
| No readers: p99 of HTTP appends; of native appends, ms | 13; 11 | 13; 10 |
| HTTP readers | 333; 31 | 20; 12 |
| Native readers | 68; 78 | 18; 12 |
| Pages a second, over HTTP; native | 114; 481 | 59; 310 |

**The readers lose up to half their rate**, since on four cores they have one page under way at a time. Where a read takes long for other reasons they lose more. On a cluster of one node, whose every read waits 25 ms for the registry as its witness, they fell from 325 pages a second to 33.
A larger room was not tried. The gains of the turns and of the separate threads were not measured apart, though native readers use only the turns. The division of the native window is tested, and was not measured.

## Not built

Small HTTP and gRPC requests still share the port's threads in the order of their arrival. They are set apart by token only [in the node's own client](refusing-in-time.md#crowds). A flood of them is stopped by a limit, and not by a weight.

## On quiet cores

`bench tokens` now repeats the measurement. In [three runs](../docs/performance.md#one-token-reads-history), readers raised the other token's p99 by 1.4 to 2.4 times, which is 1 to 4 ms. One ratio of the twelve was over 2: native appends beside readers over HTTP.
