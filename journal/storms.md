# Reads and reconnecting tails yield to appends

## The problem

When every gateway reconnected at once on busy cores, thousands of operations failed, on streams with no faulted node. `bench resubscribe` did not show it: with 129,000 tails on four shared cores, the first release failed nothing,
and the append p99 was 69 ms. So the first guess, that opening the tails was the cause, was wrong.

Real subscribers also read when they reconnect. With 60,000 tails, 4,000 appends a second and a burst of 25,000 reads a second for 6 s, the first release failed 51,616 operations, and served only 2,791 appends a second.
The client had refused every one of them itself. It kept new reads and new appends in one queue for each node, so the reads made the queue stand, and a queue that has stood for a second is overload.

## The changes

| change | why | its effect by itself |
|---|---|---|
| The client queues reads apart, with an eighth of the window. Their queue may stand for 10 s. | A node shrinks the window while its loop is late, so appends keep most of the room. A burst of reads now waits. | In that burst, nothing failed. The slowest append took 389 ms, and the slowest read 1.1 s. One run. |
| The window of subscriptions is at most an eighth of the window of requests. | Opening tails made the loop late, and only the appends' window was cut. | Not measured: its one run was swamped by other work on the machine. |
| Reads may take only half of a node's room for unanswered requests. | Many connections together could fill it with reads. | In the simulator, an append behind 16,384 reads is stored. It was refused. |
| [Elections are bounded](bugs/eager-callers-stall-a-failover.md), and appends go first. | | See that entry. |
| [A backlog is served from both ends.](bugs/backlog-starves-itself.md) | | See that entry. |

## All together

`bench storm --streams 10000 --tails 20000 --rate 2000 --reads 15000 --seconds 12` ran alternately without and with the changes, three times each. The seven servers and the load shared four cores with other programs,
and the nodes had no warm-up. **The machine was too busy for the latencies to count**: its host took up to two fifths of the time. Times are in milliseconds, and the first three rows are of streams with no faulted node.

| | target | before | after |
|---|---|---|---|
| Operations that failed in the reconnection | 0 | **269**; **2,212**; **23,741** | 0; 0; 0 |
| Slowest append in the reconnection | 2,000 | **21,758**; **3,228**; 1,835 | 922; 1,040; 922 |
| Slowest append around the kill and the return | 2,000 | 1,122; 1,974; 1,999 | **2,261**; **2,556**; 1,343 |
| First append after the kill, p99 | 250 | **1,810**; **492**; **430** | **324**; **598**; 215 |
| after the pause | 1,000 | **1,868**; **1,188**; **1,212** | **1,090**; **10,027**; **1,090** |
| after the cut | 1,000 | **1,548**; 987; 909 | 881; 852; 848 |
| Stolen processor time | | 41%; 16%; 6% | 14%; 31%; 4% |
| The load's own lag, p99 | | 1,319; 47; 74 | 45; 210; 65 |

In the run with 10 s, every stream was slow for a dozen seconds, and one with no faulted node waited for 8.4 s. Stolen time is the likely cause, but that was not shown.
The client's backlog was reordered once more after these runs.

The simulator shows what the timers alone cost (`FailoverLatencyTest`). For 2,000 tailed streams, the first append has a p99 of 12 ms after a kill, 729 after a pause and 788 after a cut. Before, it had 12, 734 and 815.
A silent node is suspected after up to 850 ms, so a busy machine has only 150 ms left for the elections. Shorter timers were not tried: they would depose more leaders that are only slow.

## Costs

A lasting excess of reads is refused after 10 s and not after one, so those reads can wait for seconds. One connection may have 1,024 reads unanswered, and not 8,192.
Tails reopen more slowly on a node that is holding back appends. Neither effect on throughput was measured.

## On a quiet machine

These are single runs on a quiet 32-core machine, with the load's lag under 3 ms at p99. No operation or tail failed.

| `bench storm --seconds 16`, in ms | target | measured |
|---|--:|--:|
| First append after the kill, p99 | 250 | 68 |
| after the pause; after the cut | 1,000 | 860; 872 |
| Slowest append of a stream with no faulted node | 2,000 | 1,081 |

`bench repair --streams 250000 --seconds 48` killed one node of seven for good, under 12,500 appends a second and 300,000 tails. Its 108,081 replicas were replaced in 14.2 s, which is 1,270 a second for each survivor.
The append p99 was 15 ms, the slowest append 252 ms, and the slowest delivery 410 ms. Among 140 nodes the busiest sender has about 89,000 of 800,000 replicas, which would take 70 s at that rate. The run had no long streams and no cap on its disk.
