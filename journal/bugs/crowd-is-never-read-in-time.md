# A node with a crowd of clients stored nothing at all

**Found by** `bench crowd`, with the cluster and the load on four cores, of which a quarter was stolen. It is what [the first fix](restarted-into-a-crowd.md) had left.

**How it showed.** 256 connections offered 5,000 appends a second and 43,000 tails to a loop that got an eighth of a core. After its first seconds the node acknowledged no append, before its restart or after. It went on granting its widest window, and at one look called itself fit.

**Cause.** There were two cycles.

1. The window was steered by the requests that were open on a loop. But these lay in the sockets, and were refused as stale when they were read. So none was open, and the clients were free to send them all again.
2. A slow loop lets in one new client for each pass, and greetings shared one line with the clients that were connected. A client that got in waited behind hundreds of greetings for its first answer, took the node for silent, and dialled again. The line also served the oldest greeting first, which was about to be given up.

**Fix.** `LoadMonitor` halves the window while most requests have lain unread for half a second. For a crowd it goes below the usual 32, and then grows slowly. `Intake` serves connected clients in turn, and before greetings, of which the newest goes first. Greetings keep a share, so that a flood locks nobody out.

| one run each | appends stored a second before the kill | after the restart | silences that clients saw |
|---|---|---|---|
| Before | 0 | 0 | 8,434 |
| The window alone | 600 to 2,000 | 0 | not noted |
| Both | 1,800 to 6,000 | 700 to 2,500, from 10 s on | 193 |

**Tests.** The last three in `LoadMonitorTest`, and the last two in `IntakeTest`.

**Cost.** After such a queue the window takes over 10 s to open fully, and clients refuse what does not fit. A crowd takes longer to connect to a node that is behind.

**What is left.** That node still cannot carry its load, so most appends fail. Within 30 s of a node's return a client lets them wait until their deadlines, instead of refusing them.
