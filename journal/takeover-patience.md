# A takeover after 200 ms

**Problem.** At the peak, a stream's first append after its leader was paused or cut off had a p99 of [0.9 to 1.3 s](failover-at-the-peak.md). Timing each step showed that most of it passed before any election began: nodes waited 600 ms for a pong, and clients 700. All that was due meanwhile then arrived at once, which made the elections slow and had the clients' window cut.

**What must not get worse.** One timer decided takeovers, moves, fencing, statuses, relays and the clients' shedding. Shortening it would have shortened all of them. So there is a second, shorter state, *silent* in nodes and *late* in clients, and it permits only a takeover.

| option | why |
|---|---|
| Ping every 50 ms, as a prototype did | It triples the frames of an idle node. Not built. |
| **Count any frame, and keep the pings at 150 ms** | Chosen. A peer is silent when it has sent nothing for 200 ms and has owed a pong for 100. That is 150 to 250 ms after it stopped, and costs no packet. |
| An early ping when a busy link falls quiet | On paper it gains 50 ms in a third of the cases. Not built. |
| A fixed patience | Nodes that all stall for 220 ms would trade streams at each stall. |
| **Twice the longest wait that the link has lately come back from** | Chosen. Half is forgotten in five seconds. It also covers a long link, and at worst the old timers decide. |
| Tails leave with the calls | One lost packet stalls TCP for 200 ms, and would move every tail of that connection. They wait twice as long. |

**Wrong guesses.**

- *That a leader whose majority is silent should resign.* It cannot resume with uncommitted entries, so a network that stalled for everyone then needed an election. Two old scenarios caught that. It now sends its clients away and keeps its ballot.
- *That a voter's own silence is evidence enough.* After such a stall the candidate's question can arrive just before the leader's next frame. When one link comes back, the silence of the others now counts afresh.
- *That every wait says something of the link.* The first ping to a node that is still starting waited for 300 ms, and made its first failover take 520 ms in place of 220.
- *That calls which leave a late node need no relay.* With no call left on the link, nobody looked for one, so a client that alone was cut off waited for seconds.
- A voter that had not yet noticed was asked again only after the next pong, up to 250 ms later. It is now asked at the next tick.

**In the simulator**, over twelve seeds, the slowest append after a pause fell from 746 to 788 ms to under 400, and so did that after a cut, from 746 to 894.

**Measured.** `bench failover --streams 405000 --rate 150000 --seconds 14` ran on a quiet 32-core machine, in turn with the commit before (cba79bc7 and 0e580b54). Times are in ms. Under 0.5% was stolen, the load's lag p99 was 1.9 to 3.5, and no operation failed. The patience and the uncut window were timed only together.

| | before | after | target |
|---|---|---|---|
| First append's p99 after a pause | 1,114; 987; 1,098 | 473; 393; 428 | 500 |
| After a cut | 1,270; 1,204; 1,106 | 524; 508; 512 | 500, missed |
| After a kill | 995; 881; 639 | 369; 573; 307 | 400, missed once |
| First delivery's p99, the worst of the three faults | 1,663; 1,778; 1,540 | 795; 815; 913 | 1,000 |
| The slowest delivery of the run | 1,909; 1,917; 1,614 | 2,490; 2,654; 1,008 | |
| Refusals | 18,494; 3,761; 3,383 | 1,649; 979; 997 | |

**What is left.** A cut takes about 100 ms longer than a pause, in the simulator too: the leader must first notice it, and then send its clients away at a tick. The slowest delivery was worse in two runs, and its cause was not found. It would fit an idle tail that is held on one member for the two seconds in which it asks the others. The rest of the loss against fc342921 is still not explained. The patience now bounds the wait for a killed process's sockets, and a kill takes about as long as it did there (324 to 389) in two runs of three.
