# The audit trail, and tokens that expire

**The problem.** Creating a token, starting a wave and deleting a stream for good left no trace.

## Where it is kept

| option | verdict |
|---|---|
| A line in each node's log | It is spread over all nodes, and a log that nobody reads drops lines. |
| A stream, `$audit` | It could be tailed. But a change and its entry would be two commits, the stream could be lost, and the changes that matter most are made while nodes are down. |
| **Rows in the registry** | The command that makes a change writes its entry. A repeat adds none, since the ticket already answers it. |

One ring would let a token with the right to erase push out the entry that says who made it. So there are five rings with one numbering. A slot is overwritten and never deleted, so RocksDB has no tombstones to scan.

## Erasures and deletions

The stream's leader makes these, and the registry never sees an erasure. Recording one beforehand would have made erasing depend on the registry. It would also record every redirect and refusal.
So the node that admitted the caller notes the answer, and holds it for up to 150 ms until the note is committed. HTTP and gRPC reach the leader through the node's own client, which says so in its greeting. Otherwise a plain cluster would record each twice, and a secured one could not tell that client from an operator whose connection a node relays.

**What is left.** A note is in memory until the registry has it. Keeping it in the node's journal would close that gap, and was not built. On the native port an answer is matched by its request's id, so a client that gives two open requests one id can have its erasure go unnoted. No client of ours does that.

## Expiry

The registry could have revoked a token at its time, and nodes would have needed no change. But one leader with a clock a year ahead would then revoke every such token for good, and no token would expire during an outage.
So each node judges by its own time of day, as it does certificates, and takes a token back if its clock returns.
