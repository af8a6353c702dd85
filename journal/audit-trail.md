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

## Making it complete

Outside tests found that 435 and 276 of 2,000 erasures near a failover had no entry, and that a client could leave its own out. The port took the first answer with a request's id for its outcome, and kept its notes only in memory.

| option | verdict |
|---|---|
| Pass over interim answers, and refuse an id that is open | The port would have to track every request's id, on the path of appends. |
| The caller's name in the erasure's event, reported by the stream's leader | The entry would outlast a lost disk. But it changes the format of events and of three requests, shows callers to readers, and needs a scan for unreported erasures after each election. It could not work before `cluster finalize`. Not built. |
| **Serve each such request under an id of the node's own** | Ids on the wire are never negative, so the decision on a request with a negative id can be matched exactly, and cannot leave the node unseen. Other requests pay nothing. |

For a node that stops, an answer now waits until the registry has its note, or until 150 ms have passed and the node's disk has it.

| option | verdict |
|---|---|
| A record in the node's journal | It needs a new tag, so it would wait for `cluster finalize`, and the journal's records belong to streams. |
| Write an intent before each request | It would also cover a request that is never answered. But it puts a flush before each erasure, and holds up the requests behind it. No client of ours reports a deletion as done unless the node that made it says so, and a retried erasure is noted where it is answered. |
| **A file of the waiting notes, written only if some wait 50 ms later** | With a working registry, a lone erasure writes nothing. The file is replaced whole, which is about 1 MB at the limit of 10,000 notes. 0.4.0 ignores it. |

A first draft numbered a batch when it was sent. A stale file could then put a note under a number that the registry had already taken, and the note would be dropped as a repeat. A note now gets its batch when it is added.

**Cost.** While the registry is down, an erasure waits for the longer of 150 ms, and 50 ms and two flushes. The median of 60 such erasures over HTTP was 189 ms, on a crowded machine. If the disk fails too, it ends as "unknown" after 1.5 s. A restore and a mirror now add an entry for each deleted stream and each batch of erasures that they copy.

**What is left.** A note is lost if its node's disk is lost while the registry is still down. A plain cluster believes any client that says it is a node's own.

## Expiry

The registry could have revoked a token at its time, and nodes would have needed no change. But one leader with a clock a year ahead would then revoke every such token for good, and no token would expire during an outage.
So each node judges by itself. At first it went only by its own time of day, so a slow clock prolonged a token and a step back revived it.

| option | verdict |
|---|---|
| Never let the node's time fall | One step ahead would end every such token until a restart. And it does nothing for a clock that is slow. |
| The later of the node's and the registry's time | One leader with a wrong clock would shut the tokens out of all nodes, and a step back of both would revive them. |
| **Also count on the monotonic clock, from when the node first saw the token** | It starts from the registry's time at that moment, which counts as long as one other reading agrees. A token also ends once its whole lifetime has passed since then. |

If both clocks are ahead when a node first sees a token, and are corrected later, the node cannot tell that from a step back. It keeps refusing the token until it restarts. If both have stepped back before a node starts, the token works there for at most its lifetime. A run on real processes found one more case: a node started with a slow clock, and the registry's then stepped back too, which looked like a correction. So a node's clock that shows a time before the token's creation no longer counts as a second reading.
