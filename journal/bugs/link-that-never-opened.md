# Two nodes stayed apart on a sound network

A secured fault run (seed 1100201, at `e8cada80`) killed and restarted a node. It and one peer then stayed unreachable to each other for the 190 s until the run ended. No cut was in force, neither logged anything, and all their other links worked. Their streams went on, but 3,400 stayed degraded and 311 moves never ended. A second run did the same.

**The cause.** A heap dump showed a link with no socket, which had neither opened nor failed. The survivor had dialled again 10 ms after the kill, while the dying process's port still accepted. Adding TLS wrote its greeting at once, which failed and closed the channel. Setting a socket option then threw, and a future swallowed that.
Options are no longer set on a closed channel, and any exception ends the attempt.

**The kind.** Nothing replaced a link that was silent without having failed. An open connection that is no longer read would do the same, since TCP gives up only when its buffers are full, and pings take ten minutes to fill them.
So a node now also redials a peer that has been down for 10 s, unless it is still sending to it. `UnreadLinkTest` leaves links unread at random. That costs one connection every 10 s for each loop and each peer that is paused.

**A wrong guess.** We first read the [shared sockets](../packets-and-flushes.md) for a wait that never ends, and wrote the redialling for that. It would not have cured this case, since the frames that waited for the link count as still being sent.
