# Streams beside a node that took no connections served, and were listed as waiting

**Found by.** The promise check's `waiting_streams`, with one member dead and a firewall that dropped what nodes sent to a second member's port.

**First cause.** That node can still dial, and its peers then answered on the socket that it had dialled. But it dialled only once the kernel had given up the old socket, after 10 s.
So the list was true after six seconds, and the check's reads, which retry, all succeeded 1.3 to 1.9 s later.

**Wrong guess.** I took that for the whole fault, and made the limit 3 s. Five plays of twelve still listed streams whose reads took 20 ms, beside others on the same nodes that did wait.

**Second cause.** Each loop has links of its own, and only some had come back. A node reports a peer that any of its loops has lost, and the list judged every stream by that.

**Fix.** A stream that only such reports speak against is read, for at most a second, and is not listed if it answers. Having each replica name the peers that its loop has lost would need no read, but the answer to an inspection must keep its bytes.

**Test.** `WaitingListTest`. With the episode held to these two faults, eleven plays of eleven then listed exactly the streams that refused a read.

**Afterwards** the [sharing of sockets](../filling-a-batch.md#fewer-packets) was taken out, and the limit of 3 s with it. The read stays, since one loop can still lose its link alone.
