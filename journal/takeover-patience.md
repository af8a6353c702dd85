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
